# A live search gave nothing behind nginx

**Found by** an independent, model-run trial of public reports.

**How it showed.** Behind a plain `proxy_pass`, no byte came in 35 s, though two posts matched.

**Cause.** nginx buffers a reply unless it is told not to.

**Fix.** A stream has the header `X-Accel-Buffering: no`.

**Cost.** None.

**Test.** `TestAStreamTellsProxiesNotToHoldItBack`.

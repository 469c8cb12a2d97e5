# Clients waited for ever when the other end fell silent

**Found by** an independent, model-run trial of public reports.

**How it showed.** With the gateway's process paused, the module's `follow()` and `search()`, and `murmur search --follow`, said nothing for the 75 s watched.

**Cause.** The server sends a comment every 15 s, but no client missed it.

**Fix.** The module, the Go client and the page give up after 35 s without a byte. That is a bound on silence and not on the whole reply, so a slow link or a slow reader is not cut off.

**Cost.** A link that stalls for longer must be opened again.

**Test.** `TestAClientNoticesThatItsPeerHasFallenSilent`, and "no call waits for ever on a silent link" in `js/murmur.test.mjs`. The page's bound has no test.

# After one overload, a healthy peer went on answering 503

Found by an independent, model-run test of the clients.

**How it showed.** After 150 reads had met a short stall, a client that made 30 reads a second, one at a time, had a third of them refused for as long as it went on.

**Cause.** Each refusal kept the turnstile wary, and a wary turnstile refuses part of any burst.

**Fix.** It stays wary only while it refuses and the admitted reads still queue, or while the refused would make a crowd even at the pace of the admitted.

**A failed attempt.** With only the first sign, a peer under twenty times its capacity let a crowd in whenever it had become quick, and answered 43 reads a second of the 80 that it could.

**Test.** `TestQuickBurstsDoNotKeepAPeerWary`.

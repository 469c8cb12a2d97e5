# `murmur up` left deleted text in its peers' files

**Found by** an independent, model-run test of earlier tests' leads.

**How it showed.** After Ctrl-C, the log of every peer of a kept network still held a deleted post.

**Cause.** The peers were killed, so no store was closed, and closing is what erases it.

**Fix.** Each is woken if paused and told to stop, and killed only after 10 s.

**Test.** `TestAKeptNetworkHasItsRulesItsSamplesOnceAndNoDeletedText`.

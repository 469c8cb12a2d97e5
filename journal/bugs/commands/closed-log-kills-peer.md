# Ctrl-C on `murmur node 2>&1 | tee` killed the peer before it had stopped

**Found by** an independent, model-run test of the operator's tools, from the code.

**How it showed.** The peer died of SIGPIPE at its next log line.

**Cause.** The same key ends `tee` at once, and Go ends a program that writes to a closed standard error.

**Fix.** `node` and `up` catch the signal, and the line is lost.

**Test.** `TestAPeerStopsCleanlyThoughItsLogHasNoReader`.

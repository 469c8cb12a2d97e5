# An unfollow that was given up ran later, unlisted

**Found by** a tester, from a recorded run.

**How it showed.** A phone with no network had four follows waiting, and an unfollow behind them, which was ended with Ctrl-C. Nothing was pending. Seventeen seconds later a laptop followed that key. When the phone's link came back, the unfollow ran and deleted that follow. In the package for phones, follows returned 6 s after `Stop`.

**Cause.** The server cannot tell a client that has gone from one that has only closed its sending side, so it lets a write go on for two minutes. That is harmless for a post, which is saved or listed within 2 s. A change of a list first waits for its turn and reads the set, and only then chooses what to write.

**Fix.** `whileAwaited` in `httpapi/caller.go`. Once its client may have gone, a change of a list has only the 2 s from its arrival that any write has. After those it stops at once. What it has written by then is saved or listed, and a change may stop anywhere. It covers follows, publishing and withdrawing, following another's list, and an app's signed writes within a change. The Go methods and `WithSigner` already stop with their context.

| Not chosen | Why |
|---|---|
| One deadline for the wait and the first read | An abandoned change could still run until that deadline, and a caller who waits behind many healthy changes would get a 503. |
| Stop at the end of the stream, as a read does | A client that closes its sending side could never change a list. |
| List the waiting change as pending | It has no record yet, so it would be a new kind of pending write, to be stored and cancelled. |

**Cost.** A client that closes its sending side gets a 503 for a change that takes over 2 s, and must keep it open. A long publishing no longer goes on after its caller has gone: a repeat goes on from there. Callers who do wait, offline, still get their 503s one after another, 6 s apart.

**Test.** `TestAChangeOfAListStopsWhenItsCallerHasGone`.

# A peer panicked when a wait for a turn was given up

**Found by** an independent test of [batches](../../replaced/copies-relist-unmuted-keys.md), on real processes.

**How it showed.** A device had three pending copies of its list's parts. Its member published again, or cancelled them, and the peer died.

**Cause.** `TakeTurn` left a goroutine to pass an abandoned turn on by calling its named result, which its own `return nil` had cleared. That was so for every turn, and pending copies made it common.

**Fix.** The goroutine calls a local variable.

**Test.** `TestAnAbandonedWaitPassesItsTurnOn`.

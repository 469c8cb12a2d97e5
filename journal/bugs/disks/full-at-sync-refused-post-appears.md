# A post refused for a full disk was published by the next start

Found by an independent, model-run test of the operator's tools.

**How it showed.** With `fdatasync` giving ENOSPC for a moment, a post got 507, and so did every later one. After a restart the refused post was public.

**Cause.** The store failed for good, but with an error that matched `ErrFull`, which callers take for a clean refusal. The record stayed in the log with a good checksum.

**Fix.** When the log's sync finds no room, the record is overwritten with zeros and that is synced. Only then is the error `ErrFull`; the reserve is freed and the store goes on.
If that second sync fails too, or it is the sync of bbolt's meta page, nobody knows what is on the disk. The store then fails for good, with an error that says so and is never `ErrFull`.

**What is left.** On a file system that cannot even overwrite a block when full, the write gets 500 and the peer needs a restart. The fault was injected with strace; no such file system was tried.

**Tests.** `TestAnUpdateThatFindsNoRoomAtItsSyncIsNotInTheLog` and `TestAStoreThatHasFailedForGoodIsNotCalledFull` in `internal/store`.

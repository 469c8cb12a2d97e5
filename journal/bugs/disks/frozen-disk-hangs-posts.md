# A frozen disk hung every post, and status said only `catching_up`

**Found by** an independent, model-run test of the clients, from the code.

**How it showed.** With a sync that did not return, each publish waited for it, and status advised waiting.

**Cause.** Nothing looked at how long a commit had been under way.

**Fix.** After 10 s status says `disk_stalled` and is not ready, and every request that writes gets a 503 before anything of it is kept or sent. So does a receipt that has a delete to finish.

**Failed attempts.** At first the outbox refused. A second independent, model-run test found three requests that waited before they got there, and each was given a check of its own.
That still left purges, cancels, imports, mutes and changes of identities. One guard now stands before all of them.

**Rejected.** Refusing in the store. A process that was paused in a commit looks frozen when it goes on, and its replica would resign on the error.

**Cost.** A secret cannot be exported meanwhile, since the peer must first note that it is shared. A repeat that only asks about an earlier write is refused too.

**What was left.** A write that came before then waited for the disk, since it may or may not be on it. It is now [told just that](../writes/write-waits-out-a-freeze.md).

**Test.** `TestAFrozenDiskIsNamedAndRefusesNewPosts`, `TestAFrozenDiskRefusesWhatWouldWaitBehindAnEarlierWrite` and `TestAFrozenDiskRefusesEveryRequestThatWrites`.

# A guarded post is answered after 27 s

**Found by** an independent test of 38be699d, on real processes.

**How it showed.** With three of five replicas paused, a post with `unless_deleted` gets its 503 after 27.2 s. 4fead28f takes 1.3 s.

**Cause.** Since 4125b98d `stride.after` takes any one responder for the sign of a thin link, so the read is tried four times, each with more time.

**Fix.** A read is repeated with a shorter page only if the page may have been too long: some replica listed a record, and a quorum answers a read of nothing. Purges share that reader.

**Not chosen.** Asking for a quorum of responders. On a thin link only one or two pages may arrive.

**What is left.** If the author has other posts in that second, the second read puts the 503 at 2.5 s.

**Test.** `TestAStallIsNotTakenForAThinLink`, which took 27.2 s too.

`TestKnownBugAGuardedPostBesideAnotherIsRefusedLate` shows what is left.

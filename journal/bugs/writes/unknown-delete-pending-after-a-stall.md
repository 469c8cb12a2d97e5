# After one slow commit, the delete of an unknown post stayed pending

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A disk stalled once for 3 s. The next delete of a mistyped id got 202, not 404.

**Cause.** A write leaves its disk twice the time of the last commit. That could be all of the 2 s, so it was kept before any replica had answered.

**Fix.** A delete always gives the replicas 0.5 s. On a disk that stays slower than 1.5 s, its reply is that much later.

**What is left.** A delete whose replicas need longer still gets 202 after a slow commit. By reading, so does a post that its gate would have refused.

**Test.** `TestTheDeleteOfAnUnknownPostIsRefusedAfterOneSlowCommit`.

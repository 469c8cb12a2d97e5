# The migration wrote about 75 posts a minute

**Found by** a model-run test of upgrades, on processes.

**How it showed.** Seven peers of the third release held 400 posts with a late term, ten by each author. After the upgrade every word was flagged for 297 and 362 s, where one period was stated.

**Cause.** Each post waited for [a loan](../../decisions/late-terms.md). Loans are made in a period's first 20 s, at four a second for all authors of a gate, and two posts can draw one slot. Visits came only after a period with no loan at all.

**Fix.** Visits begin as soon as the holder's copy has been whole, or has stopped waiting, and loans run beside them. A holder makes one visit to each set for all its late terms there, since a replica keeps only 20 visits of one peer.
It first looks each post up in its author's shard, because in a small network its own copy under the late term is served at once.

| Rejected, by reasoning | Why |
|---|---|
| Quicker loans | The first still waits for a period's end, and an author's share is still the rate. |
| Visits first, then loans, in one worker | The first two holders are always turned away, until a third has shown the same. They would then wait out a period for loans that nobody needs. |
| No loans | A post that under three holders have noted would never be done. |

**Measured,** on a busy machine. With the same 400 posts, words were whole after 21, 12 and 22 s, by looks that were 10 s apart. Two more runs searched without pause, and no whole answer lacked a post.
With 3,000 posts under 3,001 late terms on 16 peers it took 67 s, in one run.

**Cost.** A replica flags its whole range for some seconds while it copies from visitors, so searches by author can be flagged then too. It later checks that those posts are under their other terms.
For half an hour it takes any member's records in the shards for which three have shown a gap, as after any return.

**What went wrong in the tests.** Nine tests of loans and flags no longer met either, and three of them failed. Refusing visits seemed to change nothing, and we blamed repair for three tries. In fact a hostile peer of those tests behaves well for its first seconds, and the migration was over by then.

**Tests.** `TestTheMigrationWaitsForNoLoans` failed before on 3, 7 and 30 peers. `TestADeleteWinsOverAVisitToItsLateTermAtAnyMoment` guards the new path.

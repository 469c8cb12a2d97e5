# A key's own purge never starts on a slow link

**Found by** an independent test of 38be699d, on real processes.

**How it showed.** `delete --all --key` fails five times of five at round trips of 0.7, 1.2 and 2 s, and at 128 kbit/s with 100 posts. So does 4fead28f.

**Cause.** `composeCutoff` and `submitCutoff` have a fixed 2 s.

**Fix.** A survey that has begun runs to its end, and the cutoff gets the same time for round trips as a patient read.

**Faults of the first version.** On a thin link 7 seeds of 20 still failed. In one the purge did not begin; the cutoffs are now read again after the posts, with which they shared the link.
In the others the purge's own deletes filled the link, and its second listing gave up after four tries. It now tries as long as an export does, and anew while the outbox shrinks. So does the page's.

**Cost.** If an outage begins in the middle of such a purge, its error comes after 30 tries, not four.

**Test.** `TestAnAppsPurgeEndsOnAPoorLink`.

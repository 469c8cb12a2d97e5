# On a thin link, a purge that had deleted everything never ended

**Found by** [our own test](../../decisions/many-records-on-poor-links.md) of 500 long posts at 128 kbit/s. Seeds 9 and 11 repeated it.

**How it showed.** All posts were gone after 70 minutes, and the purge was still pending after two hours.

**Cause.** Its last list of the author's shard must be whole. Each replica's page had 503 marks, and only one or two came in 1.25 s. The reader takes more time only if some page has shown a record, and marks did not count.
The list of an author's recalls had only one try, so after 100 purges the next never began on such a link.

**Fix.** Marks count. The read of recalls takes more time if an empty page of that shard is sure, and then asks for 20 at a time, between the ids that a failed try has shown.

**What failed.** More time alone was enough for 100 cutoffs and not for 400. No limit shortens a page of tombstones, and four full ones do not come in 13 s.

**Not chosen.** Replicas could end such a page sooner, but readers mistrust a page that ends early.

**Cost.** One more read, of up to 1.25 s, before a list of recalls is given up. At 128 kbit/s, 400 cutoffs take over a minute to read.

**Left.** Cutoffs are kept for good, so that time grows with each purge.

**Test.** `TestAPurgeEndsAfterManyDeletesOnAPoorLink` fails without the fix, in both ways.

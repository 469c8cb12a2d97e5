# A side's saved deletes were not restored

**Found by** an independent, model-run test of the core.

**How it showed.** Seven of 20 members retired the rest, and saved deletes by authors whose own shards they held. Five minutes after the sides met, whole answers still showed 10 or 11 of the 12 posts. Renamed people were still found under their former names.

**Cause.** Restoring took a record to the terms that it names. A tombstone names only its author's shard, which had it. The duty that takes it to its post's terms had been done on the side.

**Fix.** A record also goes to every term under which the member holds any version of it. If the author's shard has a later version, that goes there in its place.
A gate lends only for a term that the record names, so these use the free admission that the author's shard gives to what it holds.

**Not chosen.** Taking a tombstone from any visitor when the replica holds its post. That does nothing for renames, or for a post that has been handed over since.

**Cutoffs** were left out of restoring too, so a post that was pending on another device came out after the purge. They were restored for a while, but [that was undone](../../replaced/restored-cutoff-loses-kept-posts.md). Other recalls are not: they belong to deletes that are pending or cancelled.

**That would have lost posts.** A restored post passes only the purges that began over 2 s before it, so one made right after a purge would have met its restored cutoff. A replica now notes which purges the writer had heard of.
A post that a cutoff does refuse was tried again every minute for a day, and is now done with.

**Cost.** One more round for each tombstone or profile that some term lacks. Most no longer wait for a loan.

**Tests.** `TestDeletesAndCardsAreRestoredThoughTheirAuthorsShardsNeedNothing` fails without the fix. `TestAPostThatFollowsAPurgeAtOnceIsRestored` fails if cutoffs are restored without that note.

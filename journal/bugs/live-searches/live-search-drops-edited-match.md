# A loose or `OR` stream took back an edited post that still matched

**Found by** two testers, each in recorded runs of streams under random edits. It took no fault.

**How it showed.** A busy stream of `storm OR flood` had given "flood ferry". The author edited that to "storm ferries". The stream said `edited`, then `deleted`, and no more, so its reader dropped a post that a search found: 24 and 25 of 60 posts. A resting one said a false `deleted` for 2 of 3,300 edits, and then gave the post again.

**Causes.**

1. A retraction says that one term has lost a post. The stream took it to say that the query had. It did so below the floor of the other word's page, in a flagged read, and when the other word's shard had yet to get the edit.
2. A turn sent all its posts before its other events. A post that came back in the turn that took it away overtook its own `deleted`.
3. Not seen, but next to those: a post that had left could come back in a version older than the one that removed it. And the splice of resumed streams dropped an edit with the date of the last, which two devices make on top of a fast clock's version.

**Fix.** A stream takes a post back only by a sure read that reaches down to it. If several parts of the query can find one post, that read must also begin 12 s after the first sign, when the edit is due under all its words. Until then the retraction is a hint like any other, so it adds no reads to those that the edit's tip has caused. A post that comes back goes into the one ordered list of events.

**Not chosen.** Cutting the retractions at the union's floor passes the tester's script, and leaves the false `deleted` of two reads on either side of the edit. Fetching the edit from its author's shard would decide at once, but needs a second matcher for a whole plan, sends a crowd to one author's replicas, and still needs the wait when that shard is missing.

**Cost.** A loose or `OR` stream says `deleted` for an edit 12 s later than one of a single word. Deletes, and edits that still match, come as fast as before.

**Tests.** `TestAStreamKeepsAPostWhoseEditHasAnotherOfItsWords`, those in `search/live_edits_test.go`, and `TestAStreamPassesOnAnEditWithTheDateOfTheLast`. `TestAStreamEndsUpWithWhatASearchFindsAmongEditsFollowsAndRenames` holds nine streams against searches.

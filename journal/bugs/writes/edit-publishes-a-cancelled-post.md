# After a loss, an edit published a post that had been cancelled

**Found by** a tester's check of recorded histories.

**How it showed.** An author's shard had an accepted loss. Her phone posted offline and cancelled the post. An edit of that id then got `saved`, and the post was public with its payload and labels.

**Cause.** A peer remembers its members' posts that searches have shown, and also those that it has just cancelled, so that a delete can reach their terms. Under a loss, an edit took anything there for a version that the network has.

**Fix.** It passes over that memory if the post's receipt says that it was cancelled. The edit gets its 404.

**Test.** `TestACancelledPostCannotBeEditedAfterALoss`. The tester's script shows 0 of 3 such posts, where it showed 3.

# Cancelling one delete also dropped a pending unfollow

**Found by** a tester, on processes.

**How it showed.** A laptop had an unfollow pending, whose key was in a follow that was pending on a phone. Its user cancelled the delete of an ordinary post. The key stayed followed for good, and nothing said so.

**Cause.** The cancel of an unfollow's delete must take its [removal](unfollow-loses-to-earlier-follow.md), which would do the delete's work. But it took any delete with no text for such a one, as that of a post which the device had not seen. It then cancelled every later removal of that identity, of either set and any key, and did so before it knew that the delete could be cancelled.

**Fix.** It takes only the removals that name a key of the very record, in that record's set, and only once the delete is cancelled.

**Cost.** None. A removal that names other unmuted keys too still goes as a whole, and the next publishing makes it again.

**Test.** `TestCancellingAnotherDeleteLeavesAPendingUnfollow`, with a post's delete and with another key's. The tester's script passes.

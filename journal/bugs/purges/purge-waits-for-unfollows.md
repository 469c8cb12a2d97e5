# A purge waited a slot for each unfollow beyond the rate

**Found by** a tester, on processes. [Removals](../writes/unfollow-loses-to-earlier-follow.md) had brought it.

**How it showed.** At the default rate, `leave` took 177 s after 90 unfollows, where the sixth release took 10 s. The posts went at once.

**Cause.** An unfollow beyond the rate leaves its removal in the outbox. The purge deleted each as it does any pending post, with a tombstone that takes a slot.

**Fix.** It cancels a removal that has never been sent. That shows nothing, and the purge's cutoff takes the records that it would have ended.

**Cost.** None.

**Test.** `TestAPurgeWaitsForNoSlotOfAnUnfollow`. The tester's script ends in 10 s.

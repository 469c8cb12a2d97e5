# Two pending unmutes each put the other's key back

**Found by** reading, and shown in virtual time on six of six seeds.

**How it showed.** A phone had a pack of 16 mutes pending. Two other devices each unmuted one of its keys as their links dropped. The pack arrived, and then both came back. Both unmutes were saved, and the keys stayed on the list.

**Cause.** Each device looked at the list once after its [removal](unfollow-loses-to-earlier-follow.md) was saved. Each found the pack, and posted an entry for every key but its own. A change that sees the pack posts that entry too and deletes it, so that the tombstone holds for all. This path left no tombstone.

**Fix.** The device leaves out the keys of every removal that the network shows. It also looks again after 10 s until it finds nothing, for a removal that the other could not yet see.

**Not chosen.** Posting and deleting the entry, as a change does. It would publish anew a key whose unmute is saved.

**Cost.** Two more reads, only where a removal finds a late record.

**Test.** `TestTwoPendingUnmutesBothEndAPackThatHasArrivedMeanwhile`.

# A re-formed set never saved, with all five replicas up

**Found by** an independent, model-run test of replica sets.

**How it showed.** Among 440 peers, three ranges saved nothing after these faults:

1. Voters 6 to 9 died, and one replica restarted.
2. Three replicas and a voter died, and one replica restarted. Retiring the four did not help.
3. 21 neighbours napped and woke, and three members some thirty places on died.

**Cause.** From 435 members on, a re-formed set saves only once it has closed every set that it passed over, or after a roll call, which any three deaths nearby defeat. Closing asked for two things at once: that the set goes on nowhere else, and that we know what followed it.
A restarted voter cannot vouch for the second, so it needed a sixth vote, and caught up only by the renewal that this blocked. A stand-in that was pushed out of earshot, or never heard of a passing set, reported nothing. Voters that listed such sets lost their votes too. A pool could never be closed.

**Fix.** The two are now apart. Any five voters that answer *outvote* a set, whether they have restarted or have no history of the range, and writes resume. What they cannot vouch for becomes a debt to all nine, which travels and flags answers like any other.
Only voters that have caught up pay it. A pool is outvoted if under five of its members are silent.

Three things bound the weaker vote. It is for sets that have re-formed. The peer must be whole, and the silent members ousted, as for a re-formed set in a small network. And copies, or disks that are known to have gone back, count no more than before.

**Not taken.**

- Dropping the spare vote, or counting "no history" as a full one, ends the flag too. `voters.pml` then loses a post to one snapshot.
- A break in place of the debt lasts for one poll: the restarted voter catches up under it, a fellow closes the old set with that vote, and has had no break.
- Staying re-formed while saving keeps voters from ever forgetting a set, so their lists grow for a day.

**Cost.** Such a range is `partial` until a silent voter returns, the four are retired, or for a day. Meanwhile its holders poll all of the old voters. Writes resume about 40 s after the loss, in virtual time.

**What is left.** A snapshot that nobody notices can be the fifth vote while its original is the fifth beyond a cut. If both sides are also whole, which takes tables that hold only part of the ring, both save.
Five voters that stay silent still stop a range's writes. So does the loss of every member whose history goes back to the founding.

**Test.** `TestASetThatLosesFourVotersWhileOneRestartsSavesUnderTheFlag`, `TestARangeSavesAfterTwentyNeighboursWakeAtOnce`, and the random stories of `TestAReformedSetSavesAgainOnceItsVotersAnswer`. On 440 processes all three ranges now save.

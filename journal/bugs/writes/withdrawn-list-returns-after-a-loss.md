# A list of mutes that was withdrawn under a loss came back

**Found by** a tester, on processes. The script is lost, and the case was built again in virtual time.

**How it showed.** A list had been withdrawn once and published again. Its author's shard was lost, and she withdrew the list on another device, which was `saved`, even if nobody had accepted the loss. When the old holders returned, followers hid its keys again.

**Cause.** A withdrawal takes the epoch after the highest that it sees. It saw none, and took epoch 1, in which the lost keys were. Nor can it delete records that it does not see.

**Fix.** Under a gap it takes an epoch above the gap's date in seconds, in the JavaScript module too. [The opposite case](lost-withdrawal-voids-later-mutes.md) has the options.
Under a loss that nobody has accepted, it makes its writes and then fails as unavailable, [as an unmute does](removal-under-a-loss-is-called-saved.md). Its repeat deletes what has returned. The module already refused.

**Cost.** That error.

**What is left.** After an accepted loss the returning records are void, but a search for `has:mutes` shows them until the list next changes. A tombstone needs its record's id, and [holders cannot apply a withdrawal themselves](../../decisions/sets-of-keys.md#what-is-left). The device could watch for the gap's end, but only while it runs, and an app's peer could not sign the deletes.

**Tests.** `TestAListThatIsWithdrawnUnderALossStaysSoWhenItsRecordsReturn`, `TestAFollowedListOfMutesStaysAsItWasUnderALoss`, and the expected failure `TestKnownBugAWithdrawnListsLostRecordsCanBeReadWhenTheyReturn`.

# Everybody answered, and the network saved nothing for good

**Found by** random stories on the standing's states, in two ways. Neither has been seen on whole peers.

**A few whole members.** After a heal, two of seventeen were whole and the rest cut off. A whole member rules out starting again, so one must do as a lender. That rule let a peer give up its baseline, but another rule still refused a level from fewer lenders than half of those who were cut off. Both now ask `oneLenderWillDo`.
Its cost is that one liar who claims to be whole can lend to a stuck network, as it could to a smaller one. All have answered then, so there is no other side.

**After a retirement.** Survivors whose baselines differed had retired all the dead, and were still cut off. A network does not start again while a member is retiring others, and a member said so until it next had a level. It now says so only while it lists one of those that it was told to retire.

**Tests.** `TestAnySequenceOfCutsLeavesOneWholeSideAndHeals/plain_136`, and `TestHealingAtAnyPointOfAStoryLeadsToSaving`, which passes with 3,600 seeds.

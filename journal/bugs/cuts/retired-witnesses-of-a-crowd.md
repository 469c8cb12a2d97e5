# Retiring those who had met a crowd left two sides

**Found by** `model/standing.pml`, with deaths and newcomers in one scenario.

**How it showed.** Thirteen of twenty seat nine newcomers, and nine of the thirteen die. The seven who have not met the newcomers retire the dead, and a cut leaves them alone. They are whole with 7 of 11, and so are the others with 13 of 20. The code's own states did the same.

**Cause.** Seating takes 62%, so that every majority has heard of the newcomer. That no longer holds once the witnesses are taken out of the baseline.

**Fix.** A peer's word on the lost also names the members that it still expects. A retirement waits while some voters expect a member that the peer does not list, if they and the silent could have seated it. A merge of tables ends the wait. A peer that is cut off retires them at once, and gives up its baseline.

Random weights then showed the same with witnesses that are dropped by a vote. So a peer remembers its voters' longer lists after a drop, as it did after seating somebody.

**What failed.** At first a peer that was cut off waited too. Ten of 1,200 random stories then never saved again: an evicted member needs a level to enter a table, and nobody had one.

**Not taken.** Remembering only the length of those lists at a retirement: the witnesses that are left can be under the 28% that are taken for liars.

**Cost.** One optional field, of five bytes a member, while a retirement is under way. Earlier releases and sparse tables do not send it.
If the unmet member is dead too, the operators of those who list it must name it. Where 62% are silent, one liar can make the others give up their baselines, so that they have to start again. It could already hold them up by withholding its word. In a split it takes over 12% to hold up a retirement.

**The end of a split's day** had the same flaw, at one of 23 random sets of weights. Members that have never met a crowd vote to drop it, which binds them to nothing. If the cut moves before their own day ends, they make the crowd's side whole while the droppers are still split.

| Tried in the model | Outcome |
|---|---|
| The entering are dropped last | Fails where the droppers had seated the crowd. |
| A majority of the old number until the peer is whole | Fails, since it is whole at once. |
| All the struck are dropped together or not at all | Holds. But peers strike members one by one, so the code would have to wait for all the missing, and one nightly sleeper would keep a day from ever ending. Not built. |
| Only voters that have met a member help to give it up | Holds at those weights and 14 random ones, with any two cuts. Built. |

The code's own states showed the flaw too, among 35 and a crowd of 14. A voter now says that it has never met the subject of a motion to drop, in a bit that was unused there, and its vote then does not count at the day's end.
The side still gives up those whom most of it knew, and drops the rest once it is whole. If that leaves it split, it stays so until its operators retire the rest, or it can borrow from those who never met them. Sparse tables do not set the bit.

**Tests.** `TestARetirementWaitsForACrowdThatOthersMayHaveSeated`, `TestDroppingTheWitnessesOfACrowdMakesNoMajorityWithoutIt`, and the model's `MEET_THE_SEATED` and `DROPS_REMEMBER`. For the day's end, `TestADaysEndBesideAnUnmetCrowdLeavesOneSide` and `GIVE_UP_THE_MET`.

**A lead.** With a crowd that enrols (`WEIGHTS=45172532 JOINERS=8`) the model finds two split sides, with days or without, and before this change too. The many have yet to seat the crowd, which has helped to drop them, and its answers do not count against them.
Both sides flag their answers. We did not play it on the code's states.

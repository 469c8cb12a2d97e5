# Eleven survivors of a young twenty stayed cut off

Fixed where several of them had seated the rest.

**Found by** a model-run review of a test that had been given a sleep.

**How it showed.** On the standing's states alone, nine of twenty were lost at each even age from 2 to 20 s, with four seeds each. Survivors were cut off two minutes later in 18 of the 24 runs from 4 to 14 s. Whole peers failed with 11 of 30 seeds.

**Causes.** Mostly one survivor had yet to seat one other. That vote did not count for it, so it was not backed, and its own vote was then lacking for the other ten. Only a whole peer seated anybody.
Up to 8 s the founder has seated few or none, and the rest borrow.

**Fix.** A seat shows that a whole share had met the member, so others may copy it. Voters say whether they have seated the subject of a motion, in a bit that was unused there. A peer that hears from half of its baseline copies what over 28% of those say.
It copies only a first seat: stale voters would otherwise undo its vote to drop a member.

**What failed.** Asking for 28% of the whole baseline left 2 of 30 seeds, and would let that many liars make an island whole.

**In the model** it held at 16 of 21 random sets of weights, and three searches ran out of time. The other two have two crowds that outnumber the elders and enrol, and fail without the new rule too.
The model asks for half of the votes to be beyond doubt in fewer places than the code does. With that added, the one that we ran again (34, 32, 53, 58) held.

**Cost.** A peer that is not whole now puts motions about the entering. Earlier releases do not set the bit.

**What is left.** 9 of the 24 runs, all up to 8 s, and 1 of 40 seeds of whole peers. There are too few seats to copy, and the founder cannot know that the silent have not been seated elsewhere. A peer that has restarted copies no seats for those whom it already listed, nor does one with a baseline of over 128.

**Tests.** `TestABareMajorityCopiesTheSeatsThatSomeLack`, `TestElevenSurvivorsOfAYoungTwentyFindTheirMajority`, and the model's `COPY_A_SEAT`. `TestKnownBugElevenOfTwentyAreCutOffIfFewWereSeated` shows what is left.

## A newcomer that only two had seated

**Found by** that test of whole peers, on 1 of 100 seeds. Four survivors had baselines, and two of those had seated a certain newcomer. Two of ten are too few to copy from.
The newcomer so found no majority, and said so in its votes. Those were then no use to the two, who needed all eleven.

**Fix.** A voter says that it has yet to give the asker its first seat, and that backs the asker. The rule on backing is there against voters that have struck each other, and these have not. It gives the newcomer no level.
The model holds with it in its six scenarios of crowds, with every crowd's seat open to copying.

**Not taken.** Copying a seat from 28% of the voters that have a baseline. Among four, that is two liars.

**Left.** On the states alone, losses at 8 s cut somebody off on 14 of 30 seeds, where it was 16, and those at 4 and 6 s as often as before.

**Test.** `TestANewcomerThatFewHaveSeatedVotesForThose`. The test of whole peers passes on seeds 1 to 100, though nothing excludes a loss that comes too early.

**On processes,** a tester had six join two or three members, and killed three of the newcomers within 3 s. In 3 runs of 40 the survivors were still cut off 75 s later. That is probably the same, and is not traced.

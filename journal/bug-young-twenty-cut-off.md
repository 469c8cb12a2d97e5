# Eleven survivors of a young twenty stay cut off

Not fixed.

**Found by** a model-run review of a test that had been given a sleep.

**How it shows.** On the standing's states alone, nine of twenty were lost at each even age from 2 to 20 s, with four seeds each. Survivors were cut off two minutes later in 18 of the 24 runs from 4 to 14 s, and in none of the others.

**Causes.** Up to 8 s the founder has seated few or none, and the rest borrow. It cannot know that the silent have not been seated elsewhere.
From then on it is mostly one survivor that has yet to seat one other. That vote does not count for it, so it is not backed, and its own vote is then lacking for the other ten. Only a whole peer seats anybody.

**Not tried.** Letting a peer seat its whole list once most of its baseline count exactly that list. It would not help the first kind.

**Test.** `TestKnownBugElevenSurvivorsOfAYoungTwentyAreCutOff`.

# Edits stay pending after most peers are lost

**Open.** The lab found it on its first fault schedules with edits, in virtual time:

    murmur-lab run schedule --seed 9 --set all-requests=on --set settle=4m

**How it showed.** 20 of 27 peers were lost for good and retired. Posts resumed. Five edits of three posts, made during the outage, were pending half an hour later. They were listed as waiting for the `network`, and not as held.

**Cause, as far as it is traced.** Each try is admitted, and `holdIfContested` then asks for another. That happens while the author's shard has a gap that may yet close, and neither it nor the old words can tell what became of the post. The wait is meant to keep an edit from bringing back a post whose delete was lost.

**Test.** `TestKnownBugAnEditOfAPostThatIsOutOfReachIsNeitherSavedNorHeld` sets that up, and has the same symptom. Nobody has checked that the five edits all wait for that very reason.

**No fix was tried.** Letting the edit go on would risk that wrong answer. It could be held as `lost` at once, so that its user can decide.

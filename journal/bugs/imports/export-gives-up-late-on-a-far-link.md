# An export that had lost its network took three minutes to give up

**Found by** a tester, on processes with a round trip of 0.8 s. The manual promises half a minute, and it took 176 s.

**Cause.** Its patience was 30 tries, and each patient try takes about eight round trips.

**Fix.** The patience is a time. It still makes the four tries that shrink a page to one post, however long they take.

**Test.** `TestAnExportGivesUpAfterHalfAMinuteHoweverLongATryTakes`.

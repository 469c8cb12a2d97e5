# Heavy loss passed for a thin link, for minutes after it had ended

**Found by** an independent test, on a busy machine: after a loss of 60% or more, a member's posts were `pending` for up to a minute.

**How it showed.** In virtual time it takes 80%. The member's budget fell to 32 kbit/s and it stopped storing. Both lasted for up to five minutes after the loss.

**Cause.** A round of measuring in which no pair is timed halves the budget, since a full link passes none. At the lowest budget such a round counted like any reading, and held for a minute, or five once the peer had stopped storing.

**Fix.** A reading without proof holds only while the link passes no pair. The peer sends one every 8 s, and measures again as soon as that is timed.
It still stops storing under such loss, where it can serve nobody.

**Cost.** 2.5 kB every 8 s, on a link that passes no pair. The budget doubles with each round, so it takes up to 25 s to return.

**Test.** `TestAMemberSavesAndStoresSoonAfterHeavyLossHasEnded`, which failed on five seeds of six.

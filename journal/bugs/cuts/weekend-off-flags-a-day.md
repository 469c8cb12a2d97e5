Replaced by [the rule that only a majority goes on](../../decisions/majorities.md), under which a weekend off flags nothing.

# A network that was off for a weekend, and lacks three members, flags every answer for a day

**Found by** an independent, model-run test of the fixes to replicas.

**How it showed.** Fifteen peers stopped cleanly, and twelve started 40 hours later. No replica set had lost two. Every post was found and writes were saved,
but 30 of 30 answers were flagged for as long as they were watched. So it was with 27 of 30 peers. After 20 hours there is no flag, nor is there in the last release.

**Cause.** A peer that was away for 23 hours [takes that for a break](weekend-sleep-starts-over.md). When all were, nobody can vouch for the past, so each calls the roll.
That passes 32 members, which is all of a small network, and needs fewer than three unheard.

**Why the flag stays.** Take two weekends. In one, the three stay off. In the other they are started an hour after the stop, run for a day, start over,
save posts and deletes, and stop. On Monday the twelve have the same disks and clocks and get the same packets in both. So a rule that lifts the flag in the first
gives wrong answers in the second. The last release did: `TestSleepersAllowForThoseWhoRanOnForADay` is such a weekend.

**Ways to narrow it that do not hold.** These were reasoned through, and not built.

- *Only if the missing shared a set.* Three that start over are the whole ring, and hold every range wherever their places are.
- *Not after a clean stop.* That says nothing of a later start.
- *Only after a longer absence.* A day is enough to start over. A longer wait for that would lengthen every recovery from a true loss.
- *A longer wait only for sides of under 28%.* Those are all that a whole share can lack, so a weekend would then be no break. But the survivors of such a loss would save nothing for a week,
  and a peer of the last release would still start over after a day, unseen.
- *A shorter roll call.* The three need not be near the range, so it would miss them more often.
- *Nobody starts over after a restart.* The survivors of a true loss would then never recover from a power cut.

An operator may know that the three are gone. A command to say so would be a new way to become sure, and needs a model of its own.

**What changed.** `replicas_lost` names this cause, and the docs say how far "near" reaches. Bringing back all but two ends the flag.

**Test.** `TestKnownBugAWeekendOffWithoutThreeFlagsADay` expects the flag. It also checks that the post is found, that the status names the cause, and that the flag ends with the day.

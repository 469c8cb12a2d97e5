# Flags ended two minutes after every peer was back

**Found by** independent, model-run tests under faults, which saw flags for 100 to 130 s.

**How it showed.** In 70 random stories of splits and restarts, four had flags for 118 to 127 s with every peer back. Each had two copies or one snapshot. Plain restarts, and one copy, ended within 26 s.

**Cause.** A roll call distrusts restarted peers until they have caught up in the range. Those that stood in during the split are pushed out by the heal, and never do. They stopped counting when they forgot the range, two minutes later.

**Fix.** They do not count once everybody has answered. The call has then copied all that there is, so the wait could change nothing. The four now end within 26 s.

**Rejected.** Never counting them. While somebody is unheard, it may return in those two minutes with a post that they have lost. `AWAIT_THE_UNHEARD` in `model/restore.pml` fails so.

**Cost.** A post that is lost on three disks, of which one is a snapshot and one is pushed out, is missing without a flag two minutes sooner. Three [copies](../disks/two-backups-hide-posts.md) flag for the day.

**Left.** Two copies, or one snapshot, can still flag a range for a day if its present replicas have restarted too. That was so in 14 of 20 such stories. They may be three old disks, and no answer is wrong.
`TestKnownBugTwoCopiesAndARestartFlagADay` shows it.

**Tests.** `TestFlagsEndSoonAfterACutInWhichStandInsRestarted`, which failed in 2 runs of 3, and two cases of `TestWhichRollCallsEndABreak`.

# A gate admitted nothing after many faults

**Open.** **Found by** the project's fault schedules: `murmur-lab run schedule --seed 3053`, at 9ff3e7ed.

**How it shows.** 19 peers double, half crash, two more die, and one returns with an old disk. Five minutes after the last fault, three posts are pending, two of them the audit's own.
In the one that was looked at, all five replicas of the author's gate read and write. Three say `replicas_lost`, and one of those had the old disk.

**Cause.** Not traced. The seed passes at 34c69222, where the run takes another course.

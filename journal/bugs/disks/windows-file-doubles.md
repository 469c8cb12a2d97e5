# On Windows the store's file could pass its limit

**Found by** reading bbolt's source. Neither the bug nor the fix has run on Windows.

**How it showed.** On Linux, with a copy of bbolt 1.5.1 changed to size its file as it does on Windows, a limit of 20 MiB gave a file of 32 MiB.

**Cause.** There bbolt makes the file as large as its map, which doubles up to 1 GiB. The limit counted only the pages in use.

**Fix.** On Windows the file stops at the largest such size within the limit, and an eighth of that is left for free pages. bbolt's `MaxSize` enforces it, and its refusal is `ErrFull`. With that copy of bbolt the file stays within 16 MiB, across a restart too.

**A failed attempt.** `MaxSize` for every commit. With large entries the free pages were too scattered, and a delete was refused. So it holds only for updates that add data, and a delete that finds no room may still take the next step.

**Cost.** On Windows a limit just under a power of two holds under half as much as elsewhere: `500MB` holds 224 MiB. A store that is over that takes no new postings until the limit is raised.

**Tests.** `TestAFileThatGrowsInMapStepsKeepsItsLimitAndTakesDeletes`, `TestAFileAtItsLastMapStepRefusesMoreButTakesADelete` and `TestTheLargestMapWithinALimit`.

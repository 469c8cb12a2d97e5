# A restore merged equal posts that lay a microsecond apart

Found by a tester, by reading the importer, and shown on processes.

**How it showed.** Three posts with one text, a microsecond apart, were exported and deleted. `--restore` said "imported 3 posts", and one was back.

**Cause.** Each row stepped a microsecond at a time until its id was not deleted. All three came to the same free id, and each took its receipt for its own.

**Fix.** A row steps over the times of the file's equal rows, and over those that another has taken in this run. As with linear probing, the set of times that they end on does not depend on their order. So a repeat, and a restore that an earlier release began, find the same posts.

**Rejected.** Stepping by the length of the run of equal rows. Rows two microseconds apart are no run, and still meet at the second restore.

**Cost.** A map entry for each step.

**Healing.** Run the restore again.

**Test.** `TestARestoreKeepsEqualPostsApart`.

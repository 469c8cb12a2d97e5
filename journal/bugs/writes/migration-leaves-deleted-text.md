# After a migration, deleted text stays on the disks of its author's holders

**Open. Found by** a tester, on 16 processes that were upgraded from 4aacf34. No answer is wrong.
The sixth release has it too, but **migrating by visits first has made it worse:** 48 of 48 texts stayed in three runs, where that release left 0, 0, 13 and 16.

**How it shows.** 48 posts with late terms were deleted after the migration. 150 s later, and after a clean stop, all 48 texts were still in the stores. Posts with no late term were gone within a minute.

**Cause.** `bringToLateTerms` files each post under its late terms in the holder's own store, so as to show it in a visit. The peer mostly does not hold those terms, so no tombstone reaches the copies. They were still there after 14 minutes. By reading, the sweeper drops them after an hour.

**Not tried yet.** Dropping those copies once their replicas have taken them.

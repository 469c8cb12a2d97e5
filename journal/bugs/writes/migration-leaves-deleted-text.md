# After a migration, deleted text stayed on the disks of its author's holders

**Found by** a tester, on 16 processes that were upgraded from 4aacf34. No answer is wrong.
The sixth release has it too, but **migrating by visits first has made it worse:** 48 of 48 texts stayed in three runs, where that release left 0, 0, 13 and 16.

**How it shows.** 48 posts with late terms were deleted after the migration. 150 s later, and after a clean stop, all 48 texts were still in the stores. Posts with no late term were gone within a minute.

**Cause.** `bringToLateTerms` files each post under its late terms in the holder's own store, so as to show it in a visit. The peer mostly does not hold those terms, so no tombstone reaches the copies. They were still there after 14 minutes. By reading, the sweeper drops them after an hour.

**Fix.** When a round of visits ends, the holder drops the copies that it filed for it, unless it is a holder of their shards, so that deletes reach them. It does so whether or not they were taken: a post that is deleted before the next round would otherwise leave its copy. The next round files them again.
A copy that it had before stays, since that may be a spare of a range that it has held.

**Two attempts that passed the test, and failed on processes.**

| Attempt | Left of 48 |
|---|---|
| Drop the copies outside the spans of the peer's table | 44 |
| Have the sweeper run a minute after a round, and not wait for its first hour | up to 34 on a peer |

Peers that start together first see a part of the ring, and so take on ranges from which they are soon pushed out. Those stay in the table, to be witnessed, but no repair reaches them. A dump of the stores showed the copies just behind each peer's window. So the rule is `stretch.held`, and not the table.

**Cost.** One more commit for each round.

**Left.** A holder that is killed during a round, or pushed out of a range after it, keeps that round's copies until the sweeper drops them, after an hour.

**Test.** `TestTheMigrationLeavesNoCopyThatADeleteMisses`, in which seven members kept the text. The tester's script now leaves none of 48.

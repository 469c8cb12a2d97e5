# A returning member with one running fellow never stopped

**Found by** an independent, model-run test of [the fix for restorers that stopped at once](restorer-stops-with-its-posts.md). No release had it.

**How it showed.** Five members lost three, retired them and gained one. Stopped in turn, the second of the three never exited, though the third had everything. In a network of two, both also said `short_of_copies` for good.

**Cause.** A visit needs the answers of a quorum. With two running, all stayed unplaced, which counts as a range with no other copy, whatever the fellow copies.

**Fix.** A span is not unplaced where no quorum serves, the member is itself a replica, and no replica that answers lacks anything or is still comparing. The set's own count of copies decides there, as for any member. Visits and restoring go on as before.
Counting the running members instead was not tried: one set of a larger network can lack its quorum too.

**Left.** By reading, a returner still runs on while a set that it is not in has no quorum, or while its one fellow lacks something of its own. It may have the last copy then.

**Test.** `TestAReturnerStopsOnceItsOnlyFellowHasAll` fails without the fix.

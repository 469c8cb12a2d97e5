# Two lying contacts can hide posts, or have a write saved on no true replica

Found by the project's own runs at [100,000 peers and more](scale.md). Narrowed, and still open.

**How it shows.** Two of a lookup's contacts name the same accomplices, and answer first. The reader waits 100 ms or so for a third contact, and then believes them.

**Cause.** Two contacts' word makes a replica. Anyone can check a peer's place, but not that no other lies before it.

**What was done.** Accomplices mostly lie far behind the position. If a route's five span more than 9 mean gaps, the lookup now hurries for a third contact, and no answer counts
until that has come or nobody is left to ask.

**Cost.** One honest position in twenty is that wide. Its reads and writes wait for the third contact, and are flagged or pending if only two can be reached.

**What is left.** Accomplices within 9 gaps, and true replicas that are late once a third contact has named them. Waiting for those without a limit would let one contact stall any read by
naming nearer peers that are away. Asking three contacts everywhere would add half to every writer's lookups, and only move the bound to three liars. It was not built.

**Tests.** `TestTwoQuickContactsCannotHidePostsBehindDistantAccomplices`, and `TestTwoQuickContactsCannotHidePostsBehindNearAccomplices`, which is expected to fail.

**Expected to fail,** for what is left: `TestKnownBugTwoContactsHidePostsWhileTheOthersAreLate` and `TestKnownBugTwoContactsHaveAPostSavedOnNoReplica`.

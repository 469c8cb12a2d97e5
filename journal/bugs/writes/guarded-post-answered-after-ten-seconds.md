# A post with `unless_deleted_as` was answered after up to ten seconds

**Found by** an independent, model-run test of recorded histories.

**How it showed.** With eight versions and a round trip of 0.6 s, the 202 came after 9.6 s.

**Cause.** The peer looked for one version after another, then for the deletes of the moment, and then for the post itself. Each look took two round trips.

**Fix.** All those looks begin at once. A post that has a receipt here skips them, since that receipt decided anyway.

**Failed attempt.** At first the looks had no pace, and 30 posts of an import put 0.8 s of delay on an uplink. They now share that of the look for deletes.

**Rejected.** A 503 when 2 s have passed. From a round trip of a second on no look would ever finish, and so no import. Built later, it failed `TestAnEditAndAnImportAreSavedOnAPoorLink` and `TestTheLooksForDeletesOfAnImportDoNotFloodAnUplink`.

**Failed attempt.** A 503 after 1.8 s, while the look went on and kept its result for the repeat. At a round trip of 1.5 s both replies came in time. But a delete that another device saved between them was missed, and the post went out.

**Cost.** One more lookup for a guarded post that is not held back.

**What is left.** On such a link the reply still waits for the one look.

**Test.** `TestAGuardedPostLooksForAllItsVersionsAtOnce` and `TestKnownBugAGuardedPostFromAfarIsAnsweredLate`.

# One caller within a gateway's limits stopped everyone's writes there

**Found by** an independent, model-run test of the clients.

**How it showed.** One address sent a post of 500 Chinese characters each second. After a minute or two, another caller's short posts and deletes stayed pending for over 60 s.

**Cause.** Every write cost its caller the same, though such a post takes seconds of upload, and nothing bounded one caller's pending writes. A long post yields to short ones only for as long as it takes itself.

**Fix.** A caller with 480 terms pending gets a 429. That follows the upload that the gateway really has, which a price in tokens would not.

**Cost.** Each write reads the outbox. At first they were also taken one at a time, which [made replies late](gateway-answers-writes-late.md).

**What is left.** Callers from many addresses can still fill the upload. A member's own short posts still wait behind their own backlog of long ones.

**Test.** `TestACallerWithMuchUnsavedWorkMustWaitAndOthersNeedNot`.

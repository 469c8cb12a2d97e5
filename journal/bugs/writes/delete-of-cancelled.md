# The delete of a post that another device cancelled stays pending

**Found by** the project's own documents and an earlier model-run check.

**How it showed.** A post was pending on a phone, deleted on a laptop and cancelled on the phone. The delete waited for the post for good, and `leave` for the delete.

**Cause.** A delete is saved only once it has reached its post's terms. The laptop cannot tell a post that will never come from one that is late.

**What is fixed.** A purge does not wait for such a delete, since its cutoff does that work, and `leave` withdraws it.
The phone now keeps [the shards of a cancelled post](delete-after-own-cancel-never-ends.md), so it can finish the delete itself. While it has such a post of a shared key it reads the author's recalls, and takes any of that post to its shards.
The same goes for a post that a purge has stopped. It reads them all, so that it names no post.

**Cost.** One read for each such key: 5 s after a cancel or a start, and then at pauses that grow by an eighth, about 65 in the first day. A delete that comes long after ends that much later.

**What we considered, and did not build.** Calling the delete saved once its recall is: `TestADeleteIsNotSavedWhileItsPostCanStillShow` has a cut hide the recall from the post. Publishing a tombstone for every cancelled post: that takes the slot which the cancel gave back, and deletes the same post if another device has made it.

**Why no fix can be whole.** The laptop sees the same whether the phone has cancelled the post and been lost, or is offline with it. To end the delete in the first case it must end it in the second.
The post must then never show, so it would have to wait whenever its author's shard may have lost a recall. That stops writes after three replicas are lost, which we promise will resume, and the recall is still gone when the doubt ends.
`pending` is the true answer. `/v1/pending` says that the delete waits for its post, and it can be cancelled.

**Test.** `TestADeleteEndsWhenAnotherDeviceHasCancelledItsPost` and `TestADeleteEndsThoughAPurgeStoppedItsPostOnAnotherDevice`. `TestAnIdentityThatIsLeavingCanWriteNothing` covers `leave`.

# A delete that the network had lost was never sent again

**Found by** an independent, model-run test.

**How it showed.** The members were restored from before a delete. Its device deleted the post again and got `saved`, and `leave` then erased the key. The post stayed.

**Cause.** A receipt that said `deleted` ended every later delete on the device.

**Fix.** The device looks in the author's shard first, and sends the tombstone again if the post is there.

**Cost.** One search for each repeated delete.

**Left.** A device that cannot read that shard goes by its receipt, unless a purge has listed the post.

**Test.** `TestALostDeleteIsSentAgainWhenAsked` fails without the fix.

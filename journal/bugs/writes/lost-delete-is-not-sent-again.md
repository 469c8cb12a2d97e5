# A delete that the network had lost was never sent again

**Found by** an independent, model-run test.

**How it showed.** The members were restored from before a delete. Its device deleted the post again and got `saved`, and `leave` then erased the key. The post stayed.

**Cause.** A receipt that said `deleted` ended every later delete on the device.

**Fix.** A delete ignores that receipt, and goes as it would from any other device. Its admission shows the post if the author's shard has that.

**What failed.** At first the device searched the author's shard, and went by its receipt if that gave no sure answer within 2 s. So a repeat was still `saved` offline or on a slow link, as a reading of the fix showed.
Then every repeat began anew, so a program that polled by repeats never saw `saved` if each delete ended between two polls. A review found that.
So the first repeat within five minutes of a pending delete's end gets that end, unless the post has shown since or the peer has restarted.

**Cost.** A repeated delete takes an admission and one write, and counts among a gateway's pending writes. Offline it is `pending`, and it gets a 404 if the network has lost both the post and its tombstone.
A cancel drops such a repeat with a 409. An independent test found that it said `cancelled`, as if the post stayed: `TestAPendingRepeatOfADeleteBringsBackNeitherItsTextNorItsPost`.

**Test.** `TestALostDeleteIsSentAgainWhenAsked` fails without the fix, and its offline case with the first. `TestADeleteThatIsPolledByRepeatsIsSavedOnAFarLink` covers the polls and the rate.

# A pending withdrawal ends a publishing that was made after it

**Open. Found by** our own tests of [sets of keys](../../decisions/sets-of-keys.md#what-is-left), which lists the cures that were weighed before.

**How it shows.** A phone withdraws its list as its link drops. A minute later a laptop publishes a key. When the withdrawal arrives, that key is off the list. If the laptop's record is still pending, it is dropped, and nothing says so. If it is saved and an app's, it stays readable, since no peer can sign its delete.

**Cause.** Both devices read the list in one epoch, and the withdrawal ends all of that.

**A failed attempt.** An app's peer dropped a pending withdrawal if the network had a record that was dated over 2 s after it, as removals go by dates. No void record was left, and the lists' property test passed. But the key then stayed listed for followers too, and the withdrawal was the write that was quietly dropped. An earlier record that is pending on a third device would be published in spite of it. We took it back: a mute that is published against its author's will cannot be made private again, and a dropped one is still on its peer.

**Not built.** Holding the later record. It has the old epoch, so a confirm would have to sign another, which an app's peer cannot. The next publishing lists the key again.

**Tests.** `TestKnownBugAnAppsPendingWithdrawalLeavesLaterRecordsReadable` and `TestKnownBugAPendingWithdrawalDropsALaterPendingPublishing`.

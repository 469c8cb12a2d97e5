# A purge from the third release deleted posts that were saved after it

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A purge was ordered offline, and held because its folder was moved at the upgrade. Its member saved three posts and then confirmed it. All three were deleted.

**Cause.** That release stored such a purge with no date, and the upgrade made it cover all that this peer would ever post. Any held purge also let in posts of old dates, which it then took.

**Fix.** The upgrade bounds it by the posts in the store. One that the fourth release has upgraded is bounded by the time of its request. A held purge refuses a post that it would take.

**Test.** `TestAnOldOrderWithoutADateSparesThePostsMadeAfterTheUpgrade` and `TestAHeldPurgeLetsInNoPostThatItWouldTake`.

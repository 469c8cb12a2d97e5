# A post appeared after `leave` if its device slept during its admission

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** Four phones were suspended while their claims were under way. Each saved its post after another device had left.

**Cause.** A ruling's age was counted from when it came, so one from before the sleep looked fresh.

**Fix.** It is counted from before the question, by the lease clock.

**Failed attempt.** Counting by the network's time passed the test, and still let 4 of 4 posts through on real peers. Where the system does not count a suspend, that time lags until several peers have been heard.

**A sleep within the round** that stores the post on its author's shard still let it through. So the ruling's age is checked again after that round. If it is old, the device asks once more before any term gets the post, and deletes it if there is a cutoff.

**What is left,** by reading: such a post shows under `from:` until then, and for good if its key is an app's, for which the peer cannot sign a delete.

**Test.** `TestAPostThatIsHeldUpInItsAdmissionDoesNotOutliveAPurge`, in which a hung disk stands for the sleep, and `TestAPostWhoseDeviceSleepsAsItIsStoredDoesNotOutliveAPurge`.

# A post appeared after `leave` if its device slept during its admission

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** Four phones were suspended while their claims were under way. Each saved its post after another device had left.

**Cause.** A ruling's age was counted from when it came, so one from before the sleep looked fresh.

**Fix.** It is counted from before the question, by the lease clock.

**Failed attempt.** Counting by the network's time passed the test, and still let 4 of 4 posts through on real peers. Where the system does not count a suspend, that time lags until several peers have been heard.

**What is left,** by reading: a sleep within the one round that stores the post on its author's shard.

**Test.** `TestAPostThatIsHeldUpInItsAdmissionDoesNotOutliveAPurge`, in which a hung disk stands for the sleep.

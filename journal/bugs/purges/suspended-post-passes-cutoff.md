# A post appeared after `leave` if its device slept during its admission

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** Four phones were suspended while their claims were under way. Each saved its post after another device had left.

**Cause.** A ruling's age was counted from when it came, so one from before the sleep looked fresh.

**Fix.** It is counted from before the question, by the lease clock.

**Failed attempt.** Counting by the network's time passed the test, and still let 4 of 4 posts through on real peers. Where the system does not count a suspend, that time lags until several peers have been heard.

**A sleep within the round** that stores the post on its author's shard still let it through. So the ruling's age is checked again after that round. If it is old, the device asks once more before any term gets the post, and deletes it if there is a cutoff.

**An app's post** then stayed under `from:` for good, since the peer cannot sign its delete, and its receipt said `deleted`. So the write to the author's shard now says when the post was accepted, and a replica with a cutoff refuses it.
It does not under a summons, where a refusal would count against it. An app's post that is on that shard when it meets a cutoff stays `pending` until it meets its tombstone.

**Rejected.** A deadline in the write. Slow links would miss it again and again, while the cutoff refuses only what must not be stored.

**What is left,** by reading: the late write still gets in at a replica that lacks the cutoff or is of the last release, and in the shards into which a large author's has split. An app's post then shows under `from:`, and is listed as pending, until the app deletes it.

**Test.** `TestAPostThatIsHeldUpInItsAdmissionDoesNotOutliveAPurge`, in which a hung disk stands for the sleep, `TestAPostWhoseDeviceSleepsAsItIsStoredDoesNotOutliveAPurge`,
`TestAnAppsPostThatIsStoredLateDoesNotOutliveAPurge` and `TestAnAppsStoredPostIsNotCalledDeletedForACutoffAlone`.

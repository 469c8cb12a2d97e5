# A delete slept for minutes after its post had come

**Found by** two independent, model-run tests, of recorded runs and of the write path.

**How it showed.** After a long split or sleep, a delete that had waited for its post stayed pending for up to ten minutes more, while the post showed.

**Cause.** It looked again after an eighth of its age, up to ten minutes.

**Fix.** It looks every 30 s at most, so it ends within the minute that is promised. A delete whose post never comes now costs one small round every half minute.

**What is left.** A post that reaches its author's shard by repair does not meet the recall, so it stays until the deleting device is back.

**Test.** `TestADeleteThatHasWaitedLongEndsSoonAfterItsPostComes`.

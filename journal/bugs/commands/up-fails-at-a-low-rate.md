# `murmur up --rate 3/1m` did not start

Fixed. **Found by** an independent, model-run test of the clients.

**How it showed.** It ended with "cannot publish the sample posts: over this identity's rate".

**Cause.** Each sample member publishes all of their posts at once, and any refusal ended the command.

**Fix.** After a refusal by the rate it remarks on that and runs without the remaining samples. Waiting for the rate could take hours.

**Test.** `TestUpRunsAtARateThatIsTooLowForItsSamples`.

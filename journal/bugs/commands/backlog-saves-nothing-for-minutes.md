# A large backlog saved nothing for minutes

**Found by** an independent, model-run test of recorded histories.

**How it showed.** A client with 300 kbit/s took 1,000 posts while it was cut off. Back in an idle network it sent at its whole budget, but had saved none after 60 s, and 3 after 180 s and 6.4 MB.

**Cause.** Each step of a post went to the end of the line. So all were admitted before any reached its author's shard, and all reached that before any term. Admissions lapsed meanwhile, and were bought again.

**Fix.** An attempt takes one place in line, and its admission and all its first tries keep that. The same run saved 48 after 20 s, and 225 after 60 s and 2.0 MB.
The handicap that lets a short post pass a long one now counts for the admission too. Otherwise all the admissions of a burst would still go before its first write.

**Rejected on paper.** Ordering every round by when its write was accepted. Old posts whose shard is down would then be first in line for ever, and take all the places for retries, and on a thin link all the upload.
So a round that has failed still goes to the end. After a cut, the order is therefore that of the last failures, and not quite that in which the posts were written.

**Cost.** A new write on a device with a backlog waits until that has been tried. A post that loses one round waits for the rest of the line.

**Tests.** `TestALargeBacklogIsSavedPostByPost`, which was a test of a known bug: 100 of 1,000 posts are now saved in a minute at 100 kbit/s. `TestOlderPostsWhoseShardIsDownLeaveUploadForNewerOnes` guards the other side.

# A stream kept a text that its author had edited away

**How it showed.** On processes at 22 posts a second, an edit that made a post no match gave no `deleted` and no `skipped` once 750 to 1,000 newer posts had come. Deletes of the same posts were reported.

**Cause.** The stream looked for the edit, and then compared it with the record that it had given. It keeps records only for its newest thousand posts, and ids for 24,000 or more.

**Fix.** It keeps the revision of each edited post that it has given, and any edit follows a first version. So `edited` too is now said for every post that it looks after. The same run then missed no change, and heard edits 1,161 posts back.

**That was half of it.** Of 55 such edits in a row, streams reported 14 and 38. A page gives over three tombstones only as marks, and a reader follows a mark up only for a record that it holds. Our first test's stage always gave the record.
A read of some ids now asks for their tombstones in full.

**Tests.** `TestAStreamFollowsTheEditsOfAnyPostThatItGave` and `TestALiveSearchFollowsABurstOfEditsBelowThePostsThatItHolds`.

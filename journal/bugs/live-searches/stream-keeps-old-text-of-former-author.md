# A stream said nothing of an edit once its author had dropped out

**Found by** a tester, in a recorded run of streams under random follows, renames and edits.

**How it showed.** A stream of `from:@ana` gave "my number is 555 0199". Ana changed her username, and then edited the number out. The stream said nothing, so its reader went on showing it. So did a timeline after an unfollow. A delete was reported.

**Cause.** A stream goes on reading former authors for their deletes, and threw away the results of those reads. An edit that still fits the words is such a result. Muted and excluded authors' results were dropped in two more places.

**Fix.** All three now go through `finding.passOver`, which switches over what a record does: an edit that is no result counts as one that does not match. The stream says `deleted` with `edited`, and gives the new text if the author comes back.

**Cost.** None. The reads were made already.

**Test.** `TestAStreamTakesBackTheEditedPostOfAnAuthorThatItNoLongerShows`, for an unfollow, a rename, an excluded name and two kinds of mute.

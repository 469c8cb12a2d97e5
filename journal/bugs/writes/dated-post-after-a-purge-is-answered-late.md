# After a purge, a dated post is answered late in a cut

**Open. Found by** a tester, in a recorded run of processes. No fix has been tried.

**How it showed.** A device posts with a `time` and a `request_id`, deletes that and purges. Once it is cut off, each repeat of the post is answered after 2.5 s, and one was after 3.75 s. The answers are right. Without the purge they come at once.

**Cause,** by reading. `composePost` makes its looks for a purged date one after another, each with its own patience, before it looks up the request's id.

**Test.** `TestKnownBugADatedPostAfterAPurgeIsAnsweredLateOffline`

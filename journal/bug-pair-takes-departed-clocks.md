# One of two members takes the time of visitors that have left

Open. **Found by** a model-run second reading of the changed tests, in virtual time only.

**How it showed.** Two members stay, and members with slow clocks join and resign one after another. Soon after the third or fourth has gone, one of the two is 20 or 30 minutes off, and calls that time confirmed.
It did so in 20 runs of 20, and in neither of two at 9ac4a22. With three, five or eight members it did not.

**Cause.** Not traced. The rules for samples and ties [have changed](bug-twins-confirm-a-wrong-clock.md) since that commit, and the last three samples keep their say, of which a pair has only one from a living peer. No fix was tried.

**Tests.** `TestKnownBugTwoMembersTakeTheTimeOfVisitorsThatHaveLeft`, and `TestThreeMembersAndAClientKeepTheTimeAmongVisitors`.

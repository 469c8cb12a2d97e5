# One of two members takes the time of visitors that have left

Fixed. **Found by** a model-run second reading of the changed tests, in virtual time only.

**How it showed.** Two members stay, and members with slow clocks join and resign one after another. Soon after the third or fourth has gone, one of the two is 20 or 30 minutes off, and calls that time confirmed.
It did so in 20 runs of 20, and in neither of two at 9ac4a22. With three, five or eight members it did not.

**Cause.** The last three samples keep their say, and a pair has only one from a living peer. That one used to win the tie together with the own clock.
[A rule against twins](twins-confirm-a-wrong-clock.md) had taken the tie from peers that are cut off, as one of a pair is for a moment when a third leaves.

**Fix.** That rule is undone. Twins that win the tie in a cut now only leave the time unconfirmed, by the later rule on backers.

**Tests.** `TestTwoMembersKeepTheTimeAmongVisitors`, and `TestThreeMembersAndAClientKeepTheTimeAmongVisitors`.

# Beside two liars, the fourth page leaves a long list flagged and lacking

**Open.** **Found by** the project's hand-over schedules. Of 59 seeds from 3001, three fail their audit with `saved write lost`: 3023, 3030 and 3031. All three pass at 34c69222, before [the rule of four](bug-three-liars-give-a-whole-answer.md).

**How it shows.** Two replicas of a busy term are hostile, and two in every twelve members beyond them. Later pages of the audit lack a backdated post. The printed ones are all flagged.

**Cause.** In 3023, reads of new children get three sure pages, and two from standbys that have no copy yet. Each such read waits, and ends in doubt.
In 3030 the fourth page comes, but the search runs out of time. That the post is still on its replicas was not checked.

**Tried.** Asking and counting the standbys as soon as every replica has had its say. 3031 then passed, and the other two did not, so it was left out.

**Why the rule stays.** Without it three liars give wrong answers with no flag.

**Not tried.** Giving a new child's standbys their copies with the replicas'. That is also the cause of [two stalls' flags](bug-new-standbys-flag-two-stalls.md).

**Test.** `TestKnownBugTwoLiarsLeaveALongListsFlaggedPagesLacking`.

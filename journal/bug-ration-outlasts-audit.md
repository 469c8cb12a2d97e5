# A gate's ration outlasts the audit (open)

**Found by** the lab's fault schedule 710, which ends with "write did not resume". It passed at e1afeaa.

**How it showed.** One of the audit's 20 posts, sent 36 s after the last fault, was still pending 17 s later.

**Cause.** Its author's gate lay in a range that had lost three replicas at once. They had been back for a minute, but the set was still `partial`,
and such a set grants no slot in the period in which it resumed (docs/cuts.md, "The rate"). Three replicas answered `Rationed` for every slot.
The post was admitted as the next period began, and was being written when the audit asked for its receipt. Nothing was lost.
The audit waits out a period only in runs beyond the promise, and this is not one.

**Not known.** Why the set was still `partial`. Its last roll calls counted three members as unheard, though only two were dead for good.
Nor was it traced which change since e1afeaa brought the seed here. The outcome is delicate: a build of the same code with debug prints, made outside the repository, passed.

**Not fixed.** The ration is what keeps the rate across a cut, so the fix must be to end the doubt sooner.

**Wrong guess.** That three replicas of the word "still0" refused the post, as the receipt suggested. Its writes had only just begun.

**Test.** `TestKnownBugAGatesRationOutlastsTheAudit` runs the schedule, but showed the bug in neither of two runs: `go test` does not replay a seed.
`murmur-lab run schedule --seed 710`, from `scripts/build-lab`, shows it.

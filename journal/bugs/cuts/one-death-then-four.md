# One death, and four more 22 s later, still stop some ranges

**Ended by [fences](../../decisions/fences.md),** which free such a range within about a minute. The quicker fix below (26fb03ac) ended the stops, in virtual time and among 440 processes. It was undone, since it [hid a saved post](horizon-hides-a-post.md).

**Found by** an independent test of [the first fix](spaced-deaths-stop-a-range.md), on 440 processes.

**How it showed.** Two ranges of seven saved nothing more, though no set in force had lost five voters. In virtual time, with 16 to 25 s between the steps, 4 runs of 24 failed.

**Causes.** After four deaths a set needs each of the other five votes. Two of those come from voters with no copy, one of which still lists the first set. Traces showed four ways to lose one of these votes:

1. The first death joins two stretches, and the second may do so again. Only the votes that both remembered were kept, which were too few.
2. Only the peer that had heard those votes could use them. A voter that became a replica had none.
3. Members evict the four in different orders, and so list sets that no other has named. The newest voter has no past for its first 15 s, and could not help to close those.
4. Such a set may have lost three replicas, and a debt that only one peer lists is taken on after 40 s. But sets re-form after 25 s, which loses the dates on which voters left them. The first set was then needed for good.

A voter's dates also reached others up to 4 s late, since it gave the time of its last step for the present.

**The attempt.** One rule, the *horizon*: a lease accounts for all that a voter did over 7.5 s before it began. The lease may be the peer's own, or those of three replicas in its group.
A set that was left before the horizon is not closed again, and a voter that has forgotten nothing since then can help to close any set. Reports carry that date in an added field.
Remembered votes now only bridge those 7.5 s, and stretches whose votes differ are not joined meanwhile. A stuck peer takes on debts to members of its own sets after 15 s, before anyone re-forms.

| Built, in turn | Failed runs, with 15 to 23 s between the steps |
|---|--:|
| The horizon, with a voter's memory dated from when it came to the range | 5 of 48 |
| Dated from when it last forgot any range | 3 of 48 |
| Debts to known members after 15 s | 0 of 31, of the two kinds that had failed |

The first was too late because no lease is renewed between the deaths of three replicas and their eviction.

**Left.** Deaths within a few seconds of the last voter's eviction of the first still count as five at once, as they do if a survivor restarts in between.

**Cost.** Up to 10 bytes in the report of a new voter. A liar whose vote a range needs can name a debt to real members after 15 s, where it took 25 s.

**Tests.** `TestWritesResumeAfterOneDeathAndThenThoseOfTheStandbys` and `TestWritesResumeAfterOneDeathAndThenThoseOfFourReplicas`.

# A backlog of copies kept holders from voting on silent lanes

**Fixed** in small networks. It was probably not the audit's main cause: [mimics](mimics-stop-votes-on-silent-lanes.md) were. The same audit showed [a third bug](voting-home-refuses-dates.md).
**Found by** the audit of a storm of 400,000 peers (seed 9731, at db95373f).

**How it showed.** 131 flagged answers lacked a saved post, 56 s after the traffic and with every fault healed. That breaks promise 1.

| Answers | Of | What their records show |
|--:|---|---|
| 99 | "the", which had about 32 lanes: 50 first pages, and 49 that followed one | In the three that were traced, each relay held the request for 0.9 s, and nearly all then had no page. Searches that began 3.3 s into the audit still failed. |
| 6 | "and", likewise | Not traced. |
| 17 | "a" and "and": the page after a flagged one | Not traced. Such a cursor asks for a long page, which has a tree and votes of its own. |
| 1 | "the", a millisecond of its lanes' time | The reader's requests left at 40 kB a second once 40 kB had gone. |
| 8 | "the", with other dates | [The other bug](voting-home-refuses-dates.md). |

## Cause

A holder's vote reads every lane, which takes 75 to 150 kB at once. A search has under 100 kB of credit, and borrows the rest. But it could borrow only while the last 10 s had held under 71% of the budget.
Spare copies take all that is left, so a peer that gives any could never borrow. Its vote crept out at the pace of its share, ran out of time, and was begun again.
Each reader that had failed then asked for a long page, whose votes shared that pace.

The home of the commonest word is the fullest shard, and its set had changed with a nap, so its holders are the likeliest to be copying still.
**That is inferred:** the run has no record of their upload or their votes. It does show that the slow reader could not borrow, that one holder refused the audit's first requests, and that one reader had its answer from the lanes within 550 ms.

A network of 320 members gives the audit's pattern when the home's holders are asked for spare copies. 114 readers take two pages each within 1.5 s, beside 180 queries with dates. Each row is one run.

| Lanes | Spare copies | First votes, ms | First pages that lack a post | Second pages |
|--:|---|--:|--:|--:|
| 32 | none, on 400 members | 302 to 378 | 0 | 0 |
| 32 | all the time | 250 to 1,397 | 0, but the slowest took 1,516 ms | 0 |
| 64 | all the time | none in 4 s | 111 | 98 |
| 32 | all the time, with the fix | not logged | 0, and the slowest took 982 ms | 0 |
| 64 | all the time, with the fix | not logged | 1 | 0 |

So it takes 64 lanes here, and the storm failed with 32. Its holders may have had other work too.

## Fix

The limit on borrowing is there so that a burst leaves half of the budget for the next 10 s under the ceiling. A backlog's bytes are no threat to that: it gives way, and they leave the span as fast as they were sent.
So they now count only until they leave it (`upload/ceiling.go`). A peer that has spent its whole budget on work that can wait may borrow about 175 kB. With no such work the rule is as before.

**Tests.** `TestHoldersThatGiveSpareCopiesStillVoteOnSilentLanesInTime`: 160 members, 64 lanes. Before, 28 and 19 of 60 answers lacked a post on seeds 1 and 2. None does on seeds 1 to 4.
`TestASearchBorrowsBesideABacklogButNotBesideReaders` shows the rule alone.

**Cost.** A vote that is quick takes more from the home's other readers meanwhile. Of 120 queries with old dates, 43 lacked their post where 27 had, and with 64 lanes 70 where 41 had.
A peer that borrows repays with half of its budget, so its posts and copies wait for up to 3.5 s longer.

**Left.** Work that cannot wait still ended borrowing at 71%, which [a later run showed](busy-holders-cannot-vote.md). The one first page of the last row is not traced.
Many answers had the word's newest post and lacked the next, so some vote seems to have ended between the two. We did not find why.

## What failed

- **Letting all steady traffic count so,** and not only a backlog's. It cured the test too. But a peer that is swamped by readers could then borrow without end, and its own calls would have half of its budget whatever the weights. That is by reading, and was not run.
- **Wrong guess: that a crowd alone does it.** With idle holders, no first page lacked a post even with 64 lanes.
- **Wrong guess: a stuck lane,** since 33 posts were waiting for one. But a traced reader got past all of them.

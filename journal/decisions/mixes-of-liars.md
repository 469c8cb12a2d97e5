# Mixes of liars

**Problem.** Runs of 100,000 peers failed on a deleted post in a whole answer, and on writes that stayed pending behind one set. Their logs were gone, and no small storm showed either.
Every test of hostile peers had one behaviour, or two peers. Among 200,000 storing peers about 750 sets have three hostile holders of seven and 40 have four, of mixed kinds.

**How we knew.** A sweep puts a mix of the storm's six kinds around one word, gate or author's shard, with honest fellows that stall, nap, return or leave. It posts, deletes and searches for 45 s, waits 45 s, and audits as the lab does.

    go test ./internal/lab/hostile -v -run InAnyMix -sweep 160 -sweep-sites word,word,gate,author
    go test ./internal/lab/hostile -v -run InAnyMix -sweep 1 -sweep-sites word -sweep-members 130 -sweep-mix MaxMF....

Liars are drawn among the replicas far more often than by chance, so the counts below are no frequencies.

Each cell is the mixes that failed so, without the changes below and with them, on the same 160 seeds. No audit lacked a post under a flag.

| Liars | Mixes | Deleted post back | Write pending | Silent gap | Flagged answers |
|--:|--:|--:|--:|--:|--:|
| 2 | 43 | 0, 0 | 0, 0 | 0, 0 | 0.6%, 1.7% |
| 3 | 70 | 0, 0 | 0, 0 | 1, 1 | 1.0%, 4.8% |
| 4 | 26 | 3, 0 | 0, 0 | 1, 1 | 0.6%, 7.7% |
| 5 | 21 | 5, 3 | 2, 2 | 6, 4 | 10%, 14% |

About one set among 400,000 peers has five hostile holders. Both of those that kept a write pending had four hostile replicas, and an honest one that left for good.
An earlier form of the sweep, whose liars were also most lookups' contacts, brought a deleted post back with three. The sweep's busy term, with lanes and relays, is too costly to repeat: it had three runs.

## A deleted post came back

Every failing mix had a resurrecter and peers that send empty pages. A misleader makes all its accomplices do so, whatever their kinds.

- Four pages "without the mark" overruled an honest mark. An empty page has no mark, so three empty ones and the resurrecter's did.
- If the mark stood, the reader asked for the proof, and any quorum that brought none dismissed the dispute. Empty pages bring none.
- The marks of a holder without a lease were not looked at.

The earlier cure, four pages instead of three, had counted pages and not what they said. Now a page speaks for a post only by listing it.

| Option | Verdict |
|---|---|
| Never overrule a mark | A withholder's false marks would cost two round trips in about 0.8% of searches (computed), which is the p99. |
| A due post needs four listers, or five pages | One withholder among the first four would then delay some 5% of reads (computed). |
| **It needs three listers, or five pages** | Chosen. Only two pages that lack a post delay a read. It takes three resurrecters, or five liars, to show a deleted post. |
| Leave such a post out | Two withholders could then hide a post beside two late peers. A flag is the only answer that is right either way. |
| Save a tombstone on more than four | Honest holders had the tombstone in every failure that we traced, except where four of the five replicas were hostile and the fifth asleep. |

What is left, computed for 800,000 reads, of which a fifth span a deleted post that the liars hold: three resurrecters among the first to answer give about 0.04 wrong answers a run, and five hostile holders about 0.01.
One such set under a common word gives many at once, so the chance of a failed run is lower.

**Cost.** In two storms on 300 peers in virtual time, at three times the load with 10% hostile, searches took 132 / 301 and 135 / 290 ms without the changes, and 131 / 308 and 135 / 305 with them.
They cost 34.9 and 32.9 kB without, and 34.3 and 34.5 with. Three and two answers of 5,500 were flagged. Those runs and the table predate the next paragraph's change.

**A mistake.** At first a post needed no listers if three pages showed a hand-over of its range, to spare a drain some flags. But the accomplices can show one, or claim that the range is folded. That excuse is gone.
Without it, two liars and a busy third replica flagged a crowd's answers. So two listers still make a reader wait, but no longer flag: that adds about 0.02 wrong answers a run, where no honest holder is in time.

## A write stayed pending

**Wrong guess.** Two liars that acknowledge nothing would be enough. They are not: 56 mixes of a silent peer and a misleader saved every write within 22 s, and returners caught up beside them.
Another was that a prepared network starts unproven. A log showed that it does not.

It takes three unhelpful replicas, a returner, and one more honest replica that is away just then. The returner cannot catch up, so it comes to owe the set from before its nap, which nobody else lists.
Its one honest fellow needs it, and takes on such a set after 40 s without a lease. But it re-formed every 25 s, which began that wait anew. Now a re-forming leaves the wait running.
We reckon with about one such set among 400,000 peers. Nothing shows that it was the set of the failed run.

The sweep also showed honest replicas flagged with no fault at all. One misleader's false eviction gave each of its neighbours a break, every 5 s.
Once members stopped answering such accusers, the mix `.MM.F....` went from 148 flagged answers of 220 to none.

**Still open.** A gate that falls into doubt grants nothing until its period ends, which can be 60 s. Beside three liars and a lost member the doubt outlasts the sleepers' return. We put that at 3% of runs.

## A contact and a relay

A page of posts that are too new to be due proves itself, so one contact could name an accomplice as the relay of a quiet word and fill its page with posts that no gate had admitted.
Admissions are not stored, so no page can prove them. A reader now wants a second contact's advice, which has mostly come before the relay's page.

Three contacts, or two even for a relay that the reader drew on a rumour, would put the wait for routes back into every hot search. It would gain little: a relay of a hot query, or any one replica, can still show such posts.
A contact that sheds a lookup names nobody, so it denies nothing.

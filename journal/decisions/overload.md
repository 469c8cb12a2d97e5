Partly replaced by [scheduler](scheduler.md): the buckets and their levels.

# Living within the upload budget

**Problem.** Every peer may upload 1 Mbit/s, and only the reachable half stores. At ten times the true rates the
mean storing peer needs about 430 kbit/s, so any peer with twice its share is at the limit. The first runs showed
it: in a calm network at that load, every slow search was a `busy` reply from the replicas of "the" or "a".

Figures are single runs of 400 peers on one 8-core machine, real time, cold, real posts, unless stated.

| Step | Calm at 10x: p99, partial | Event at 10x, doubling: partial |
|---|---|---|
| First version | 665 ms, 0.7% (200 peers) | 23% (200 peers) |
| Two full pages instead of three; writes turned away when upload is short | Worse: 371 writes a post instead of 75 | |
| No retries of a saved write; a busy peer is left alone for 500 ms | 591 to 660 ms, 0.5% | 26% |
| Replicas take turns at sending records; a busy one still sends references; retries get a tenth of the budget | 409 ms, 0.03% | 25% |
| All write traffic yields to searches, lookups included | 531 ms, 0.3% (a longer run) | 5% |
| Longer queries avoid a crowded shard | | 2.7% |

## Wrong guesses

- **That saying "busy" sheds load.** It multiplied it. The writer retried after 120 ms, also for replicas that it no
  longer needed, and every writer is some other term's replica.
- **That the load would fall evenly on five replicas.** Routes list them in one order, so the same ones were always
  asked for records.
- **That everyone should prefer quick contacts.** Everyone finds the same ones quick: the busiest contact spent
  490 kbit/s on lookups. Only searches prefer them now.
- **That fetching a fellow's new entries was ordinary traffic.** An overloaded fellow refused it, so its neighbours
  lost their leases and the three others took their load too.
- **That a new hashtag would look common.** It is in nobody's sample, so it looked like the rarest word of every
  query that had it.
- **That replicas are a safe fallback when relays are slow.** On 2,000 peers at three times the true rates, half of
  the hot searches failed and the tag's newest result was a minute old. Readers' stragglers and second pages filled
  the home's budget, so its writes and its relays were refused, so more readers fell back. Routes now leave the
  replicas out of a hot query, and one shard's readers get a quarter of a scarce budget.
- **That a relay could run any search.** In the storm, flooders asked relays for phrases that match nothing, and one
  honest relay read so many shards for them that it offered 7.5 Mbit/s. A limit of 40 shards a refresh still let them drive one to 3.4 Mbit/s.
  Its reads are now rationed by the second, and the busiest peer in a storm of 2,000 uploads 894 kbit/s.
- **That tighter limits would protect the home further.** Commit 1058dc0 tried three at once: 15% for a shard's readers, lanes
  from 14 posts a second, and 12 shards a refresh. In `hot` on 2,000 peers at 3x, one machine of seven counted these partial
  answers among 6,800, one run each: all three, 777; the first two, 809; the last alone, 581; none (and 40 shards), 53.
  None is kept: the collapse had [another cause](hot-terms.md#why-the-first-design-collapsed).

## Collapse after a mass failure

At twenty times the true rates, 200 peers never recovered from losing power and then half of their number: 84% of answers stayed partial, and one
peer offered 17 Mbit/s. Pacing the outbox's retries (923a34e) changed nothing. A count of bytes by method, every ten seconds, showed why.

| What the count showed | Cause | Remedy |
|---|---|---|
| Almost no repair, for minutes | Repair needed half of the bucket, and writes held it at a third. Writes were failing for want of that repair. | Repair is assured of a third of the budget ahead of writes. |
| 10,000 admissions and as many reads a second, to replicas without a lease | Each round asked them five times. | A reply says that the replica is *down*, and is not asked again for 1.5 s. |
| 6 MB/s of lookups on 100 peers | A walk answered silence and refusals by asking more contacts. | Walks stop widening without budget, and a peer's own writes wait for it. |
| Half of the network outside the ring, with its data | Returning peers waited for a lease from survivors that had none. | They rejoin at once ([repair.md](repair.md)). |
| Writes refused, offered and refused again, after the traffic had ended | A refusal costs as much upload as an acknowledgement, and the writer comes back. | Writes are not refused for want of upload. Only lookups, which others can answer, are. |

Saying *busy* comes too late, and costs bytes itself. So answers now carry one bit, set when the sender has spent half of its bucket.
A peer that sees it on an eighth of its answers writes to three replicas, makes no early offers and asks for one full page.

| 200 reachable peers at 20x | Bytes a second | Calls a second | Outboxes after 90 s |
|---|--:|--:|--:|
| Tables of 4√N, no thrift, cold | 13.5 MB, rising to 18 | 16,000, rising to 27,000 | 2,500 writes |
| The same with thrifty writes | 12.4 MB, rising to 17 | 15,000, rising to 25,000 | 1,700 |
| Whole tables, not cold | 9.3 MB | 7,100 | 130 |

The first two ran on eight cores that they saturated, so they overstate the collapse. But lookups and the checks of signers were half of all calls,
in a network smaller than one table at full size. Up to 512 members a table now holds the whole ring, which spares both. That helps only
small networks, so cold runs keep the partial tables.

## The storm at ten times the rates

Here the network has no room: before the event begins, the mean storing peer that is awake already spends about three quarters of its
budget. No rule makes that fast. The aim was that it bends and recovers. At 372a9a9 it did neither: on 2,000 peers 38% of answers were partial, and a minute after the
traffic had ended 6,500 writes were still pending. Each row is one run of `storm --load 10 --seed 71 --for 90s` in real time.

| Change | Peers | Partial | Lack a due post | Afterwards |
|---|--:|--:|--:|---|
| 372a9a9 | 300 | 11.3% | 1,751 of 20,400 | 3 silent gaps |
| Writes slow down with strain (12f5c1e) | 300 | 2.1%, 2.4% | 20, 40 | all saved |
| The same | 2,000 | 25.5% | 26,276 of 137,000 | 3,078 writes pending after 2 min |
| Repair keeps a sixth of an empty budget (8efcc39) | 2,000 | 25.5% | 26,391 | all saved |

| What the record showed | Cause | Remedy |
|---|---|---|
| Write traffic rose as searches failed | A writer's limit was its own uplink, which it never nears. It posts once in 8 s, so only a pause can slow it. | A peer's rounds a second fall with the share of answers that are flagged. A burst and a floor spare usual members, whatever liars flag. |
| 2,154 of the pending posts lacked only the word "i", on a set of five honest peers | Three had slept. The other two were kept at an empty bucket by writers' offers, whose replies are small and always went. So the three never caught up, and the writers never stopped. | A neighbour's repair goes even then. Retries also pause longer as a write grows older. |
| Three silent gaps, all in one stretch with four hostile peers among its seven | Honest replicas were busy and liars never are, so the standbys made their quorum. | Standbys do not count for busy replicas. |
| Roots never failed to refresh the hot tag, but 37% of the other relays' refreshes did | A parent refused a child as it would one reader. | Pages for relays go first: 2% failed, and the tag's partial answers on 1,000 peers fell from 1,593 to 498. |
| With that, common words did worse | Roots' reads, which also went first, emptied their homes' buckets. | Only reads between relays go first, and readers' pages keep a quarter of the budget. |

The wrong guess was that the load was too high everywhere. After writes yielded, nine peers in ten had room, and the rest of the failure was in
a handful of shards. The second was that their leases had lapsed for want of polls. Polls always go.

## A ceiling above the budget

The budget governs replies, so peers still passed 1 Mbit/s: by 7% in the storm, and twice over at the absolute rate. Two tests show how. A peer's own searches always went (1,091 kbit/s), and
a frozen peer sent on waking what the bucket had allowed it all the while (1,568). A second token bucket would have forbidden the 800 kB burst of the deepest search. So a sliding window of 10 s
is checked for each datagram, and one that the socket has not yet taken stays in it. The busiest peer has since sent 878 kbit/s in a storm, and 937 in `hot` at ten times the rates.

## Answering within 2 s on a busy machine

With 400 processes on 32 cores, 40 answers took over 2 s while 200 of them restarted. All were searches that had waited out the 1.75 s, and then
waited up to 0.5 s for the processor. The record also showed what the wait had bought: of 96,600 whole answers, 11 came after 1.3 s, while 13,000 partial ones waited to the end.
So a search without a sure page gives up at 1.25 s, or six round trips on a slow link (c69000b).

The next run failed worse, with 489 late answers, but shared its machine with ten cores of other work. The first guess was a burst of work in restarting peers, and
a profile of them was flat. The second was that the peers' timers ran late, so a search watched its own (fab4fd8). But when the lab printed the peers' times beside its
own, they had answered after 1.74 s, and the lab had taken another 0.2 s to read it. The lab also relays every packet, so its lag had stretched the round trips, and the
peers had taken their links for slow ones. A slow link now earns 1.45 s at most. The watch on timers was removed: it showed no gain, and on 20,000 peers one search ended empty after 0.5 s, which only it could have caused.

At ee5700b the same run still had 6 late answers of 187,688, again while 200 processes restarted, and with other work on the machine. To study that, we overloaded 8-core machines on
purpose: 110 processes that double, at 25 times the true rates, with kills and bad packets. The table has the answers over 2 s, of about 54,000, on seeds 1 to 4. Machines differ, so compare only the last two rows closely.

| Variant | Late answers | Verdict |
|---|--:|---|
| As it was | 0, 450, 108, 70 | |
| A search samples its process's run queue, and ends sooner if that is long | 7, 703, 592, 74 | Dropped. The peers had answered in 1.25 s, and seen no queue. The rest of the wait was outside them. |
| Peers run at a lower priority than the lab | 3,093, 5,175, 1,160, 2,443 | Dropped. Now the peers starve, for 5 s. |
| As it was, later code | 3, 2,252, 46, 150 | |
| The same machines, [fewer collections while busy](../measurements/process.md#threads-and-garbage-collection) | 3, 1,113, 7, 53 | Kept. |

So no deadline can make up for a machine without processor time, and only less work helps. A profile of the recovery had one large part that was not the work itself: 21% in the garbage collector.

The run itself was then repeated. With about eight cores of other work on the machine (dd7aca9) it had 470 late answers and 3 writes pending. With under two (e48a26f) it had 3, late by at most 13 ms.
The peers' own times showed that all three were searches for people, which waited for the shared disk until 1.85 s. Those now end at 1.55 s (aba78a7), and the next run passed.
One thing got worse between ee5700b and these runs, and we have not found why: a spell of bad packets now leaves a backlog of writes for minutes, and the median to save rose from 0.44 s to 3.1 and 9.0 s.
[The next section](#a-backlog-that-stored-nothing) has what we found later.

## A backlog that stored nothing

In `storm --peers 2000 --load 10 --for 90s --seed 203`, 3,448 writes were pending two minutes after the traffic. We took that for a slow drain. A count of bytes by
method and outcome, on eleven machines, showed a full stop. This is one of the five replicas, each second:

| Answers to offers | *Busy*, and "still at work" | Requests dropped | Lookups of signers | Posts stored |
|--:|--:|--:|--:|--:|
| 680, 52 kB | 620, 42 kB | 1,700 | 0 | 0 |

Small replies always go, so they held the bucket at zero. The 40 lookups of signers that it was assured of each second waited for a level of 6%, which never came.
Lanes were no help, since only posts under 5 s old earn them.

| Option | Verdict |
|---|---|
| Refuse sooner, or name a time to come back | A refusal costs as much as an acknowledgement, and a liar could name any time. Not built. |
| Drop requests at random, as an empty bucket does | Each replica takes other records, so few reach three in one round. |
| One replica looks the signers up for its fellows | An estimated sixth of a write's bytes, for a round trip more. Not built. |
| **Ignore the excess, and have all five rank records alike** | Kept (fd1c3e4). At 30 times their capacity, five such intakes still give a quorum to over 90% of what one could take. |
| Stop taking writes at 60 to 30% of the bucket, to keep the set unflagged | Writers' lookups, which go on to 25%, took the upload. At 30 to 12%, a backlog's median fell from 43 to 49 s to 37 to 41 s (three seeds). |

The same counts showed three faults of the writer.

| Fault | Remedy |
|---|---|
| Rounds queued for longer than their admission lasted, were sent all the same, and went to the back. Just after the storm that was four rounds in ten. | One line, oldest first, in which a write keeps its place while it gets a new admission (83dc039). |
| Every queued round had reserved its bytes. On a link of 100 kbit/s, 100 posts were not saved in an hour. | Only the first in line reserves (dea9ff7). They take under 7 minutes. |
| After a doubling, its fellows' pulls held a busy replica's bucket at zero, and its owner's posts waited for up to 170 s. | Own writes get an eighth of an empty budget (afa0879). In virtual time that peer saved 4.8 shards a second where it had saved 2.8, which is still too few. |

A small version of the collapse runs in two minutes:

    murmur-lab run calm --mode virtual --peers 140 --load 0.1 --for 10s --seed S --set nat=0% --set cold=on --set data=1 --set idle=0s \
        --set upload=100 --set "surges=rain 0s 1s 0 1" --set comb=150 --set audit-posts=20 --set audit-searches=5

| | Before | After |
|---|---|---|
| That run, seeds 1 to 3: writes pending | 115, 186, 0 | 0, 0, 0 |
| The median to save, s | 107, 135, 91 | 59, 67, 57 |
| The storm: writes pending | 3,448 | 0 (dea9ff7) |
| The median to save; answers flagged | 75 s; 9.3% | 59 s; 8.5% |

That storm still failed, with 8 answers of up to 2.3 s, while machines peaked at 96% of their CPU. Its median stays long by design: while searches fill the
network, writers yield to under a third of the 3,750 shards a second that they need.

The slow median of the `faults` run remains unexplained. We suspected the shorter pauses of 9b35161. But 200 s of `double` and `bad-packets` on three machines gave medians of 411 ms at ee5700b,
421 ms with that commit, and 426 ms at dea9ff7, and p99s of 13, 6 and 27 s, in one run each. In the slow run the worst posts date from the doubling, before any bad packets, and waited
for longer than an admission lasts. So the writer's faults above probably had a part in it.

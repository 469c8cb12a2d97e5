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

## What is left

The event at ten times the true rates, doubled, is still beyond the budget; [docs/performance.md](../docs/performance.md) has the figures.

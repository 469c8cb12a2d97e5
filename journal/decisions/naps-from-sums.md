# Naps from a digest's sums

**Problem.** On 100,000 peers a storing peer's upkeep was 52 kbit/s, for a target of 20. We counted it by method and by caller, in virtual time.

    murmur-lab run storm --mode virtual --peers 1800 --for 30s --load 0.1 --seed 7 --posts posts.jsonl.gz --set full-tables=on \
        --set nat=0% --set event=none --set data=0 --set warmup=60s

Digests and censuses took 13.9 kbit/s, polls 13.1, exchanges 7.1, pings 4.9 and pushes 0.9. Exchanges and pings are what grows with the table. Each nap cost every table within reach
an exchange of tags and a ping as it began, and an exchange, a record and a signature check as it ended.

**Change.** A digest's reply already has a 16-bit sum for each part of about ten members. If the partner has lost one of those, its sum differs by that member's hash, and likewise if it has one again that we remember as gone.
So the asker tries its dozen candidates, and then their pairs, and exchanges only the parts that this does not explain. The wire is unchanged. A chance match, one in a thousand such parts, is undone in a later round, whose salt differs.

| Option | Verdict |
|---|---|
| One bit for each member, awake or asleep | It needs all tables to agree on who the sleepers are, though they forget them at different times and a newcomer knows none. |
| A list of each partner's recent changes | It is 100 bytes more in each far reply, and the sums must still be compared. |
| Believe only two partners | It doubles the time for which sleepers stay in routes. |
| Sums, with a ping for each | It keeps the pings, which are first contacts and so cost a key agreement each. |
| **Sums, with a ping only where a lie would matter** | Chosen |

A lie matters if it takes several of one term's holders out of a contact's table. So a nap is believed only if no other within seven ranks is under 15 s old, and if the reply has few.
Belief flows only outwards from the member, or a lie could circle for ever. A claim that undoes a recent change is settled by a ping, so the next honest partner that is nearer puts a lie right.

**What failed.** At first every contrary claim was pinged, and pings fell only from 0.36 to 0.29 a second on 500 peers. Over half were for partners that were nearer than we, but had not heard yet.
Ignoring those for a while would give a lie that long to spread. So an entry notes how near its informant was, and only partners further off are ignored, for 15 s. That left 0.22.

Prepared tables used to lack the sleepers altogether, so in a short run every return was a stranger's. They now remember the distant ones, as a table that has run for five minutes does.

## Figures

With `--peers 500 --for 40s --set warmup=50s`, one run each. Runs of one build differ by about 1 kbit/s, so each row gives the line that its change acts on.

| Change | Before | After |
|---|---|---|
| Naps from sums | 0.57 pulls and 0.36 pings for naps a second | 0.31 and 0.22 |
| [False accusers](false-accusers.md) | 0.30 greetings a second, and 98 bytes of roll calls | 0.20 and 62 |
| A silent peer's backoff carries over to the next call | 3.3 packets a ping, and 2.40 a poll | 2.7 and 2.27 |
| Reports abridge their peers | 348 bytes of changed reports a second | 215 |

Packing a stretch into 24 bytes from 42 was not run by itself. At 4.4 stretches a second it should spare 0.6 kbit/s.

All together, with the first command and `--set lead-in=0s`, one run each. Both builds have a cheaper census than the count above. Calls of hostile peers are left out.

| kbit/s (calls a second) | Before | After |
|---|--:|--:|
| Polls | 13.1 (3.6) | 10.0 (3.5) |
| Digests and censuses | 11.7 (2.7) | 11.0 (2.6) |
| Exchanges | 7.0 (1.1) | 2.3 (0.4) |
| Pings | 4.8 (2.2) | 2.9 (1.4) |
| Pushes | 1.0 (0.2) | 0.7 (0.1) |
| **All** | **37.8 (9.8)** | **27.0 (8.1)** |

What it costs elsewhere, as means of seeds 1 to 10:

    murmur-lab run storm --mode virtual --peers 400 --for 40s --load 2 --seed S --posts posts.jsonl.gz --set full-tables=on \
        --set nat=0% --set event=none --set data=2 --set warmup=45s --set lead-in=5s --set settle=20s --set audit-posts=10 --set audit-searches=2

| | Before | After |
|---|--:|--:|
| Upkeep of a storing peer, kbit/s | 38.6 | 30.0 |
| Searches, p50 / p99, ms | 131 / 281 | 131 / 285 |
| Flagged, of 24,150 in all | 26 | 30 |
| Posts, p50 / p95, ms | 553 / 2,220 | 554 / 2,355 |
| Replicas silent and not yet replaced | 2.40% | 2.42% |

Each difference but the first is smaller than those between seeds, though all lean the same way. In `MeasureStorm` on 500 members, 94.0% of routes were exact, against 94.4%, in one run each.

**CPU** fell from 4.5 to 4.1 ms a second, in one pair of packed runs side by side: 1,300 peers that all store, at 0.3 of the load. At the full load the gain is a smaller share.

## What is left

**The targets of 20 kbit/s and half the CPU are missed.** On 100,000 peers upkeep made 6 of a peer's 23 or so calls a second, and the profile was as [flat](../measurements/flat-profile.md) as ever. These were estimated and not built:

| Idea | Estimate | Why not |
|---|---|---|
| One exchange for both directions of a poll | 1.6 kbit/s, 1% of the CPU | The report in a request must be dated for the lease by its sender's word. |
| Standbys' copies in polls | 0.4 calls a second | A partner does not know which entries the others have brought. |
| A spare for each contact | 1 of the 4 calls that replace a napping one | Keeping the loser of each race would give searches slower contacts. |
| No check that a stranger's key is on the curve | 1.5% of the CPU | It departs from libsodium's conversion. |

Contacts are replaced as they are found asleep, which is about 0.3 a second on 100,000 peers, by the ledger's lookups. That grows no faster than the square root of the network, and nor does anything else here that we read.

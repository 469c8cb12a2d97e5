# Replicas that will not serve

**Problem.** At 5% hostile peers one set in 860 has three hostile members. They answered heartbeats, so nothing evicted them, and storms on 20,000 peers
left writes [unsaved](lying-contacts.md#three-replicas). [Serve or be replaced](../../docs/design/serving.md) is what came of it.

## Options

Both were run against the same refusals on 40 members, in virtual time. The second is commit 1d3d856, and covers posts' terms only.

| Three of five | **Summons and jury,** after PeerReview's challenge | A second home for a failing shard |
|---|--:|--:|
| stay silent under a word | 33 s, and are gone | 6 s for every post, and stay |
| sign excuses under a word | 45 s, and are gone | 8 s, and so with four |
| either, at a gate | 33 s and 45 s | not saved |
| sign excuses and deny polls | not saved | not saved |
| One replica invents hand-overs | no effect | searches are `partial`, or take 20 requests |

A second home blames nobody, and is far quicker. But its pointer is on two honest replicas at most, so readers must follow one replica's word against three. That hands every
single hostile replica a way to flag its shards' searches, to mend one set in 860. It has no counterpart at a gate, where it would grant the rate twice. And a set that
was merely overloaded could later answer with three honest pages that lack the pointer.

## What was tried

**The usual three votes.** They evict only if each table finds the peer silent too, and it comes back by refuting. A replica can answer some tables and not others, so a ban
had to prove itself. Then three votes would let three colluders ban anyone. Hence nine of sixteen.

**Convicting one that does not store while its fellows can.** Three colluders can deny the two honest replicas their polls. Then two of the three say that they serve,
and the honest two have no lease. A juror sees just what it would see if the honest two served and the three pleaded. So a bare excuse acquits.

**Appealing against any replica that had lately been silent or busy.** That would remove bad replicas one by one, before three meet. It also fed overloads, in which
honest replicas ignore writers on purpose. Only rounds that run out of time count now. These are single runs in virtual time:

    murmur-lab run storm --mode virtual --peers 100 --load 10 --for 60s --seed 1 --posts FILE

| Appeals | Saved p50 / p95, ms | Search p99, ms | `partial`, of 4,620 | Bytes a post | Bans |
|---|--:|--:|--:|--:|--:|
| none | 551 / 8,880 | 498 | 39 | 134 kB | |
| after any failed call | 771 / 12,699 | 679 | 91 | 158 kB | 0 |
| **after rounds that fail for 5 s** | 572 / 10,699 | 503 | 48 | 137 kB | 0 |

On seed 2 the first and last rows were 421 / 1,322 and 401 / 991 ms, with 4 and 1 `partial`. The wait adds about 6 s to the time until a ban.
Two later builds of the last row had 71 and 52 `partial` on seed 1, so a small cost under overload may remain.

**Going on after one missed ping** (eaeb83ab). That convicts a replica that misses one in each trial. But `TestTrials` failed: a juror hears the same from an honest peer that is swamped, which must be acquitted. It was not run in a network.

**Acquitting at the first answer.** Four replicas that took turns of 3 s were not convicted, and held a post for 74 s.

## Excuses

Any signed answer used to acquit, so three that signed "I cannot serve" stalled a word for good. Every rule that judged the excuse could be turned on an honest peer.

| Option | Verdict |
|---|---|
| Convict those that plead while two fellows serve | Two liars serve, a third pleads, and all deny the honest two their polls. |
| Convict all who plead, if three do | The liars take turns before different jurors, and only the honest get nine votes. |
| Deliver polls by summons | A liar then signs reports that are of no use, or supplies its data for ever. Not built. |
| Acknowledge without a lease if all five do | Three honest peers that go to a far set and come back look just like three liars. Not safe, so not built. |
| Let a replica acknowledge once it has been stuck for 25 s | It would end the last stall by three. But it rests on a timer, where a wrong guess loses a post. Not built. |
| **Two fellows' replies compel the rest** | Built. It leaves an honest peer no excuse to make. |

The first form let a compelled peer acknowledge once it had named the set for a term. That left "I name another set" as an excuse, and was unsafe besides, since a
fellow's lease can outlive the retirement of its set by a term. Keeping the record for two terms covers both.

Each change by itself, for three that sign excuses, over a word, a tag, a lane and a gate:

| Change | Saved after |
|---|--:|
| Precedents | 62 to 70 s |
| Re-form after 7.5 s where three are banned, not 25 | 51 to 63 s |
| Forget their dissent, end a trial at its last answer, and ripen for 18 s, not 15 | 53 to 65 s |
| A writer takes no set for swamped in which three have no lease | 53 to 56 s, but up to 65 s on 15 members |
| Do not wait for the banned to be ousted, which took 17 s | 44 to 50 s; with another excuse, 64 s in one run of ten |
| Count the banned by their places, since a peer that is new to the range has no set that lists all three | 44 to 50 s |

The same changes took three silent replicas from 51 s to 33.

## Three that acknowledge and drop

One storm on 2,000 peers had three silent gaps, and the one that was examined lacked a post that only three hostile replicas had acknowledged. Nothing took a saved post
to a replica that had missed its round, a replica without a lease stored nothing, and a reader took three pages that agreed. Each of the three fixes has a test that fails without it.

    murmur-lab run storm --mode virtual --peers 200 --load 4 --for 80s --seed 3 --posts FILE --set data=30 --set event=none --set warmup=30s

| A reader with three pages waits for a fourth | Search p50 / p99, ms | Bytes a search | Three quick droppers |
|---|--:|--:|---|
| only if they are empty or differ | 163 / 352 | 17.4 kB | hide the post |
| until the read is late | 170 / 356 | 17.2 kB | sometimes do, since their speed makes the honest late |
| **until the standbys are late too** | 175 / 362 | 17.7 kB | do not |

An earlier trial of the second row, on 300 peers at load 2 with the event, cost 25 ms at the median and took `partial` answers from 10% to 19%. It was left out then. A wrong answer comes first.

| The writer | Bytes a post | |
|---|--:|---|
| stops with its round | 118 kB | |
| writes thriftily to four, and repeats whole rounds | 128 kB | A post of 140 words was no longer saved at once. |
| repeats whole rounds | 128 kB | A round asks the standbys too, again and again. |
| **offers it to one missing replica after another** | 122 kB | |

Reading back convicts only those that go on hiding the post on trial. A dropper can always store what a summons brings, and a juror that brought nothing could not know that an honest replica had the post.
Signing every acknowledgement would close that, for about 5 kB and 75 signatures a post (computed). It was not built.

## Wrong guesses

- A ban was thought to be the end of it. But a re-formed gate granted no slot until the next period, and accomplices who still named the old set put the re-forming off by a minute.
- A banned member was at first just removed from the table. The admissions that it had signed then stopped counting, so it is now remembered like any evicted one.
- A writer that was short of upload itself blamed its replicas, and spent more on appeals. It now appeals only with upload to spare.
- A post that waited for its admission took its terms' replicas for swamped, since none had answered, and paused for up to 14 s more.

## Storms with up to 20% hostile peers

    murmur-lab run storm --mode virtual --peers N --for 60s --seed S --posts posts.jsonl.gz --log \
        --set hostile=H --set data=30 --set warmup=40s --set audit-posts=300 --set audit-searches=30

One run a row, in virtual time. The first lasts 90 s, with `settle=45s` and no log. Silent gaps include those of untimed searches.

| Hostile | Peers | Seed | Commit | Timed searches | `partial` | Silent gaps | Search p50 / p99, ms | Saved p50 / p95 / slowest, s |
|--:|--:|--:|---|--:|--:|--:|--:|--:|
| 5% | 2,000 | 751 | e289c52 | 13,988 | 0.5% | 1 | 180 / 392 | 0.55 / 7.4 / 25 |
| 10% | 600 | 31 | bf18ca0 | 2,764 | 0.8% | 0 | 174 / 415 | 0.42 / 4.0 / 8.9 |
| 10% | 1,000 | 34 | a23f47a | 4,537 | 1.5% | 0 | 190 / 435 | 0.54 / 6.3 / 41 |
| 20% | 600 | 32 | 55200dc | 2,765 | 1.9% | 0 | 193 / 462 | 0.67 / 6.3 / 13 |
| 20% | 600 | 1 | a23f47a | 2,764 | 0.5% | **3** | 201 / 457 | 0.85 / 13 / 41 |

Every write was saved, and no run showed a forged or non-matching result, a deleted post, or a profile that went back. Each of the four gaps had four or five hostile peers among its responders.
Nobody was banned in the logged runs, nor in two on 150 peers at `--load 10` with 5% hostile. The storm's behaviours answer a summons and hide posts only now and then, so a jury acquits them.

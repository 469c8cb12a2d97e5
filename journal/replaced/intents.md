Removed: a post's terms wait for its author's shard again, [as before](../decisions/quicker-posts.md#two-round-trips-not-built).

# A post in two round trips

## The problem

A new post went to its gate, then to its author's shard, and only then to its terms. The middle step took a fifth of the
median wait. It was there for purges, which delete what that shard lists. A post that has reached a term and not that
shard, from a device that never returns, would show for good.

## Options

Whatever makes it safe must be acknowledged in the first round trip, when the post may still be refused. So it cannot be
the signed post. [Four ways](../decisions/quicker-posts.md#two-round-trips-not-built) had been weighed before.

| Option | Verdict |
|---|---|
| The gate keeps the unsigned post until the author's shard has it | The gate must be told when that is, or ask: five more calls either way. It has no admission with which to write there, and knows nothing of cutoffs. It would also see the text of refused posts. |
| A lasting record in the author's shard, with the hashes of the terms | Every post leaves one, or needs a second write to end it. Every reader must skip them. |
| Send the signed post with the claim, and never refuse it | A second device could then not be refused. |
| **The author's replicas keep an intent on disk for 35 s** | Chosen. They see for themselves that the post has come, and erase the intent in that same update. They know the cutoffs, and may store what they find. |

An intent is not copied, which was the objection before. It need not be: it lasts 35 s on three disks or more, and a
set that loses three in that time is flagged. Nor can just anyone set off its reads. The author signs it, and a replica
has eight open at most, of 32 terms each, which is 7 reads a second (computed).

**How a purge waits.** Flagging the shard would have flagged `from:` searches whenever a gate was slow, and four other
holders would outvote three flags. Holding back the cutoff would look like an excuse to a jury. So the purge asks, in
[the request that it already makes](../bugs/purges/purge-ends-before-its-holders.md). An intent that is under 35 s old
proves itself, so one replica's word holds the purge. An older one takes three, or a liar could repeat it for ever.

**Why 35 s from the post's date,** and not the admission's end: a network's period can be hours long.

## What it gains

    murmur-lab run storm --mode virtual --peers 400 --load 3 --for 25s --seed S --posts FILE \
      --set data=5 --set warmup=20s --set lead-in=5s --set settle=10s --set audit=off

These runs made a twentieth of the searches, and about 375 timed posts each. The lab's devices remember their author's
shard, as one that has posted before does.

| Seeds 1, 2, 3 | Saved, p50, ms | p95, s | kB a post | Calls |
|---|--:|--:|--:|--:|
| Before | 480, 477, 462 | 3.5, 1.2, 1.5 | 125, 118, 118 | 221, 205, 211 |
| Intents, but not for thrifty posts | 415, 409, 411 | 5.5, 1.1, 1.4 | 126, 121, 122 | 223, 210, 217 |
| **Intents** | 431, 411, 405 | 4.8, 1.1, 1.3 | 129, 123, 122 | 229, 213, 220 |

So it gains about 57 ms, for 2 kB and five calls of its own, and a sync at five replicas. We had guessed 100 ms, the
whole round trip. The lookups had hidden behind it too, and now a silent contact shows. Thrifty posts gain nothing that
these runs can show, but those on thin links need it. The p95 of seed 1 is 19 posts, and we did not trace its rise.

**The targets of 400 ms, 110 kB and 170 calls were missed even so.**

## Why the lookups stay

We counted the writers' lookups in the first row's runs. One for a term asks 3.8 contacts for 3.3 answers, and asks 0.46
of them again in full, because the first was silent or their hashes differed. With the gate and rechecks that is 89
calls a post. Three answers for each of 16 shards are 48, so with 80 writes, 12 pulls and 12 for the gate and intent, no
post can take under 152 (computed). 170 would leave 18 for all silence, hedges, rechecks and vouches.

Two contacts would save about 25 calls. But two that lie could then have a post saved on strangers, which in a private
network need only keys near the term. A third that is asked later costs the same call. So three stay.

The 45 vouches of the first large runs came before a gate's list kept its sleepers, and counted those that hostile
callers cause. These runs have 7. We did not run 100,000 peers.

## Why it was removed

It is in 19575ea3. A model-run test of its promises found two faults, with no hostile peer.

- **A purged post showed for good.** The post reached one replica of its word, its device died, and that replica napped
  for the 35 s. The other four said that they lacked it, so the intent ended, and a purge was `saved`. The napper then
  woke, and repair spread the post. Our mistake was to read a whole answer as "on no replica". It only means "not saved".
- **A refused post kept a purge pending** for as long as one of its words was flagged, since no look was ever sure.

No look can close the first: a sleeper may return at any time. That leaves a lasting record in the author's shard for
each intent that is not settled, by which a purge would send tombstones to its terms, or a duty at each of 75 replicas
to check with that shard. The first is the one to try next. We judged 57 ms not worth a wrong answer meanwhile.

Partly replaced by [notices](notices.md) and [signed-pages](signed-pages.md): how contacts learn of heat, and quorums of relays.

# Hand-overs, lanes and relays

**Problem.** In an event one hashtag takes 12,000 searches and 1,500 posts a second: 420 Mbit/s of pages from five
peers with 1 Mbit/s each. Figures are single runs in virtual time with real posts, unless stated.

The way in which contacts learn of heat has since been [replaced](notices.md). So have [quorums of relays and the pull](signed-pages.md).

## Before and after

    murmur-lab run hot --mode virtual --peers 1000 --load 10 --for 45s --set data=20 --posts posts.jsonl.gz

![Answers flagged partial](hot-partial.svg) ![Search wait](hot-wait.svg)

| | Hot tag, p50 / p99 | Its newest result, p99 | Partial | Posts never saved | Busiest upload |
|---|--:|--:|--:|--:|--:|
| Lanes, relays and outlines switched off | ∞ / ∞ | 31 s | 26% | 37% | 917 kbit/s |
| Lanes, and tiers of relays (1125ea7) | ∞ / ∞ | 31 s | 21% | 49% | 1,052 kbit/s |
| A tree of relays, and outlines (db6c689) | 152 / 337 ms | 2.5 s | 0.09% | 0 | 906 kbit/s |

The rows also differ in the write path and the hedging, which changed between them. The second has the oldest, and was given 10 s to recover
where the others had 15. The upload budget holds in all three: a meltdown shows as refusals, not as bytes.

## Why the first design collapsed

Its limits had been tuned three ways, and each seemed to make it worse. A count of what the home was asked, every 2 s, showed a
chain that no limit could break. This was on 2,000 peers, with 600 searches and 75 short posts a second for the tag, doubled after 9 s.

| Seen at each replica of the home | Cause | Remedy |
|---|---|---|
| Up to 140 reads a second for later pages | Relays served only first pages. | They hold two. Later ones skip the home by its outline. |
| About 30 first pages a second, though routes left the replicas out | Members near the home route by their own tables, and the slow ones are nobody's contact, so they saw no heat. | They ask around. |
| Its budget 90% spent within 4 s, and then lanes answering `unconfirmed` to two writes in three | A lane's check with the home was sent as a write, and writes are refused first. | It is sent as a search. |
| Every writer, once its hint had failed | A failed hint was never used again. | A post keeps its lane, and goes home only every fifth try. |
| About 10 reads a second for `#hot word` | A new tag has few posts, so the word's shard did not fill the page, and the reader turned to the tag's. | The tag's outline ends the scan. |

Once the writes had stopped, no page was filled by new posts, so every reader needed a quorum of relays and then turned to the lanes.
At the same rates the hot tag's p99 then went from ∞ to 385 ms, and that of its newest result's age from 23 s to 2.1 s.

Hints also listed only the current range, so after the change to the next one a backlog went to the home. That fits a stall that began three quarters
into one storm, but was not shown to be its cause. A storm with 60 posts a second for the tag now crosses that change with no pause in the writes.

## Who may hand a range over

| Option | Verdict |
|---|---|
| A certificate of three replicas | Its signers are long gone when a newcomer copies it, so a second rule is needed anyway. Not built. |
| Copy it once two neighbours have it | Built first. Two hostile replicas made the honest three adopt 256 lanes, and every search timed out. |
| Copy it once three have it, or if there is no lease without those that do | Kept. |

A hand-over only ever adds places to look, and a holder drops a record only after the child has saved it. So an invented
one can cost time but never a post.

Username prefixes were to split by the next letter. They split by ranges of the profiles' keys instead, because that is
the code that splits terms by time. So a shard's order is of no use to members, and [replicas rank its names](people.md).

## Slices or stripes

Both are one constant: the width of a lane's turn. Measured with 1,000 posts a second on 30 peers in virtual time, by the
test in the commit that tried stripes, d4fbe29.

| | Newest page | Its wait | Most posts to one set in 100 ms |
|---|--:|--:|--:|
| Slices of 33 ms | 55 KB | 71 ms | 66 |
| Stripes | 68 KB | 188 ms | 50 |

Slices are kept. The margin in bytes was smaller than expected, and the bursts milder; with 30 peers many lanes share replicas,
which hides some of both.

## Relays

Making the contacts themselves the relays would save a round trip. But at 20,000 peers a term has about 300 contacts, and
420 Mbit/s over those is above the budget; for a merely warm term each sees a search a second, too few to cache. So
contacts measure the heat and name relays, whose number can follow it. They relay only in a flare's first second.

If twenty signed matches are under 5 s old, nothing among or above them can have been saved 10 s ago, so the page is complete whoever
sent it. The hottest searches therefore need one relay and not three. A hostile relay can still choose which of those newest posts to show.

Pages of different ages turned out not to overlap: the newest listed posts that the others lacked, and ended above them.
Readers then fetched the rest from the replicas, which was 60% of those replicas' page bytes. Every first page now lists ten
more references than it has records.

| Option | Age of the newest result | Verdict |
|---|---|---|
| Tiers of 8, 48, 288, each refreshed on demand, with parents found by lookups (until 6efa555) | 1.9 / 2.6 s at p50 / p99 with three or four tiers, before the collapse. Each tier adds up to 0.9 s. | Removed. |
| A tree by ring distance, refreshed in step every 1 s | 1.5 / 2.1 s with 700 relays | |
| The same every 1.25 s | 1.9 / 3.5 s on 600 saturated peers | Too old. 1.1 s is kept: 2.0 / 2.9 s with 1,700 relays. |
| Readers remember the relays and skip the lookup | Not built | At 400,000 peers few search for a tag twice. Only a second page does so. |

### Under strain

At ten times the true rates the mean storing peer spends about 60% of its budget, so it matters what is refused first. These are runs of
`hot --mode virtual --peers 1000 --load 10 --for 24s --set cold=on`, with 20,800 searches each. Other work landed between them.

| Relays | Partial | Hot tag, p99 |
|---|--:|--:|
| Refuse readers below 20% of headroom (759085d) | 396 | ∞ |
| Ration all pages below 40%, other relays' too (6e27b56) | 390 | ∞ |
| Also begin at 4 searches a second when the network is strained (4e84a51, 8da819d) | 1,307 | ∞ |
| Begin at 12, and a refused reader wakes no relays by itself | 74 | 692 ms |
| Also ration only readers, and serve older pages when the tree falters (db6c689) | 76 | 499 ms |

A relay that began with one page could keep to it for seconds after its parents had two. It held the 20 records that end its read, so the parents' references
ended it before any records came. In `TestACrowdReadsTwoPagesWithoutTheReplicas` a replica was then asked for over 10 of 208 pages in 21 runs of 100, and for up to 22.
Having readers recall 14 relays and not 6 gave 3 to 9, and was dropped. A relay with a shallow page now does not reuse it, which by itself gives 2 to 4.

## Wrong guesses

- **That relaying sooner would spare a strained replica.** Six roots that each want 44 records cost it more than a few searches do. Noise in
  the estimates kept some fifty trees alive.
- **That a refused reader should try relays.** Cold ones all went to the same busy replicas.
- **That contacts see a fair share.** Everyone has the same quick peers as contacts, so the median estimate was twice the truth and the
  highest six times. Estimates are halved, and a contact that is short of upload leaves the excess unanswered.
- **That a home can count the writes that it takes.** Loaded writers send to three replicas of five and an overloaded replica refuses some, so a word with 45 posts a
  second never got lanes. Counting copies from fellows as they arrived (596163e) then gave a dozen common words 16 lanes, because copies come in bursts. Posts are
  now counted by their dates.
- **That a reader who comes again is not part of the crowd.** A refused reader asks again at once, for references, and so passed the shard's meter.
- **That a deep search was slow because of its many shards.** A list of a million has over 700 hand-overs, and the reader waited as for a page that was cut
  short. With one wave of 64 named first, p50 / p99 went from 673 / 1,100 ms to 406 / 853 ms, cold. Reading only one of two long terms widely had gained less: p95 from 1,420 to 957 ms.

## The second collapse

Cold and in real time, 2,000 peers still collapsed once the event had doubled. These are runs of `hot --peers 2000 --load 10 --for 80s --seed 101 --set cold=on`
on eight machines, the busiest of which was 89% to 98% used. Other work landed between them.

![Answers flagged partial](hot-cold.svg)

| | Partial | Lack a due post | Newest result, p99 | Saved, p50 / p95 | Busiest upload |
|---|--:|--:|--:|--:|--:|
| Before (ee5700b) | 7.0% | 5.9% | 54 s | 15 / 83 s | 1,073 kbit/s |
| Work moves off peers that are short of upload | 4.7% | 3.5% | 49 s | 4.0 / 83 s | 928 kbit/s |
| And a new post's hashtags do not yield | 2.4% | 1.4% | 3.9 s | 1.8 / 37 s | 987 kbit/s |

A count of each peer's bytes by method showed two causes.

**The quickest peers did everybody's work.** They are everybody's contacts, and relays are drawn from contacts. With the median storing peer at 565 kbit/s,
dozens were at an empty bucket. They gave many of the answers, so every writer saw strain and yielded. Answers already carried the flag, and
now the asker remembers whose it was. These are cold runs of 1,000 peers for 30 s, with 26,000 searches each. Each row adds to the one before.

| | Search p99 | Partial | Saved, p95 |
|---|--:|--:|--:|
| Before | 664 ms | 170 | 18.7 s |
| A tag that fills a page each tick is relayed one page deep, contacts allow for strain, and a shard's readers get twice the share | 455 ms | 69 | 14.7 s |
| Askers prefer peers that have not flagged an answer | 377 ms | 33 | 1.9 s |
| A short relay feeds few others, and its readers' share falls with its budget | 367 ms | 19 | 1.5 s |

A peer of a full-size network meets each contact far less often, so the memory does less there.

**Yielding made the tag dearer.** Once writers had yielded, new posts no longer filled the tag's page. Each reader then needed five relays, and each root all
16 lanes, which is more than it may read. That kept up the strain. On 500 cold peers with `surges = #tag1 2s 32s 300 200`, 2,011 of
7,000 searches for the tag lacked a due post, and 78 once a new post's hashtags went ahead.

| Also tried, and not kept | Measured on | Without | With |
|---|---|--:|--:|
| A peer's own writes leave a fifth of its bucket for 0.6 s | 1,000 peers: search p99; saved p95 | 367 ms; 1.5 s | 362 ms; 2.2 s |
| No lanes below 40 posts a second, since they multiply a common word's reads | 2,000 peers: one word, p99 | 674 ms | 888 ms |
| A word keeps its relays for 30 s, down to a third of the rate | The same, and partial answers | 674 ms; 109 | 607 ms; 109 |
| Standbys send the records that replicas refuse | The same | 674 ms; 109 | 655 ms; 99 |
| `#hot word` waits 0.4 s longer before it hedges into the tag's lanes | 500 peers: those that lack a post | 24 | 86 |
| Other relays get 30% of a short relay's budget, not 15% | 500 peers: all that lack a post | 602 | 589 |

## The third collapse

The remedies above left 1.3% of answers lacking a post, most of them for the tag. A temporary tracer counted each peer's bytes and refusals by method, and logged the requests of slow searches.

| What it showed | Cause | Remedy |
|---|---|---|
| 71% of the tag's later pages took over 400 ms, though a relay had sent the page within 120 | The lookup beside it named the lanes, and the scan then wanted those too. First pages did the same when a member's own table named them. | A relay's page stands for the lanes. After that, 4%. |
| Four lanes at 37 posts a second each, with empty buckets | More came only above 150 a second, counted in posts that had got in. | Sixteen from 100. |
| Roots waiting 1.75 s, and then serving an empty page | They wanted 42 results, a lane refused them as it did readers, and any page replaced the last. | They go first, settle for 20, and keep the better page. |
| 72 kbit/s a peer of requests to relays that had no page | Each reader tried fourteen, with 2.3 kB of padding. | No padding after three refusals. |
| Four seconds of `partial` answers when a word flared | Its home refused the roots' first reads. | Every relay's read goes first. This once failed, when noise kept fifty trees alive. |

These are runs of `hot --peers 2000 --load 10 --for 90s --seed 201 --set cold=on`, the seed that we tuned on. The write path changed between them too.

| | Machines, CPU | Partial | Lack a due post: all, the tag's | Hot tag, p99 | Newest result, p99 | Bytes a search | Busiest upload |
|---|--:|--:|--:|--:|--:|--:|--:|
| dd7aca9 | 10, 59% | 2.2% | 2,051, 1,143 | ∞ | 4.1 s | 26.7 kB | 1,003 kbit/s |
| After | 14, 65% | 1.0% | 740, 14 | 618 ms | 2.98 s | 24.4 kB | 937 kbit/s |

The runs with the tracer lasted 66 s and had a quarter of the data. The first two had ten machines, which they probably saturated, and the others fourteen. Compare only within a row.

| Tried, and not kept | Without | With | Why |
|---|--:|--:|---|
| A second flag on answers, whose chance rises with the use of the budget, so that work moves before a bucket is empty | 743 kbit/s at the third quartile | 730 | The peers with room are the slow ones, who are nobody's contact. |
| Writers' requests dropped below 18% of the bucket, so that pages always have room | 0.7% partial | 3.3% | Writers resend into silence, and the tag's posts stop arriving. |
| Relays wait for a quorum if a page only just proves itself (1x storm, virtual time) | Newest result 2.2 s at p99 | 3.6 s | The slowest of three parents holds up the branch. |

We looked for a cheaper search and found little. A strained reader already takes one page, of which half is signatures and keys. The largest part that serves no reader directly is
the tree, at half of the tag's bytes: the quickest contacts overestimate the crowd twofold, so it nearly always has its full size.

## A page across many lanes

Hand-over schedule 139 failed its audit in four runs of ten. Its reader has a round trip of 200 ms, and so time for eight. One page of 100 lay in two ranges, each with
4 and 16 lanes. After the lookup and the home, eight at a time made five waves, and a withholder or a lost packet added a ninth trip.

Each lane was also asked for a whole page, which came to 900 records. Reading all lanes at once (6673a2a) kept much of that cost, and broke seeds 149 and 179.
Width and size have to change together, and by range: the next range is often not needed at all.

| Option | Result |
|---|---|
| References first, then only the records of the page | Not built. It adds a round trip to every wave, and trips are what is short. |
| A short page with a cursor | It already was one. The checker rightly counts it as a gap. |
| A share from each lane, and one wave a range | A slow lane of the first range held back the second: 1,465 ms. |
| **The same, and a range's wave starts with its first lane** | See below. |

These are the audits' pages of 100 that took twenty reads or more, in virtual time. Before is 10 runs in all at b86ae8c, and after is 20 of each seed, which all passed.

| Seed | Median wait | Longest | Records a page |
|---|--:|--:|--:|
| 139 | 1,185 → 989 ms | 1,750 (cut) → 1,321 ms | 460 → 436 |
| 149 | 231 → 179 ms | 761 → 775 ms | 411 → 351 |
| 179 | 1,083 → 908 ms | 1,458 → 1,339 ms | 658 → 549 |
| 23 | 851 → 521 ms | 1,065 → 1,294 ms | 930 → 662 |

The gain is in round trips: a page still fetches four to seven times what it shows. One earlier run of 139 had a page of 1,509 ms, so the margin is about one trip.
The same rule lets a reader page through a term whose 64 lanes have fallen silent, which got 2 results of 20 before.

## At the absolute rate

| Run of `hot` | Event | Hot tag, p50 / p99 | Newest result, p99 | Busiest upload |
|---|---|--:|--:|--:|
| 20,000 peers at about 64e5cf2, stopped after 6 s of the event | 12,000 searches and 1,500 posts a second | 212 / 793 ms | 4.9 s | 891 kbit/s |
| 20,000 peers at 802cfb5, ended after 9.8 s of the event | The same | 294 / 1,250 ms | 6.2 s | 918 kbit/s |
| 6,000 peers at about 8da819d, 10 s, with the tag's posts cut to one word | 2,000 searches and 1,500 posts a second | 155 / 420 ms | 3.1 s | 931 kbit/s |

In the first, the tag's writes fell behind: each retry looked the term up again, until its contacts saw six times the true rate. A post now keeps its lane. In the
third, the term had 64 lanes after 3 s and its backlog was clearing a second later.

The second predates the remedies for the second collapse. It kept every promise in 140,000 searches and flagged 1.1%, a share that was rising. When it
ended, 37% of its posts were not yet saved, and there was no audit. Its last 10 s window holds only 9 s of the event. Over those alone, the busiest peer sent 981 kbit/s.

## A million postings, and untidy events

| Run, cold unless stated | Result |
|---|---|
| `calm --peers 1000 --for 80s --set long-lists=2 --set audit-pages=0` at a6ae8fe | Both lists paged to their ends, 2 million results, with no gap or repeat. The fullest store is 2.03 times the mean. 149 deep searches, p99 797 ms. |
| `calm --peers 200 --load 5 --for 2m --set long-lists=2` at a6ae8fe, in real time | 224 deep searches, p50 / p99 378 / 702 ms. The fullest store is 2.05 times the mean. |
| `untidy` at a6ae8fe, not cold, seeds 1 and 2 | Nothing flagged in 19,500 searches. Hot tag, p99 451 and 423 ms. Busiest upload 897 kbit/s. |

## What is left

`hot --peers 2000 --load 10 --strict` still fails. With the event doubled the mean storing peer needs over 600 of its 800 kbit/s, so those with a common
word have no room for its pages, and writes queue. The busiest tenth spend only a third of that on their own shards; the rest is their work as contacts, relays and writers. About half of those bytes are writes, with their lookups, checks of signers and copies.

Words with 10 to 30 searches a second are the weak spot at ten times the true rates. They are too warm for five strained replicas, and too cool for a slow contact to
notice within a few seconds. Only the replicas know that they are overloaded, and they have no way to tell the contacts.

# OR, and searches among many authors

## The problem

`flood OR earthquake` looked for three words and said that nothing matches. A search among 300 followed people was 300 requests,
for which twelve peers and the reader sent 1.7 MB.

## OR

Replicas could have evaluated a whole expression. Instead the reader multiplies it out, and unites plain queries. A replica, a relay and
the race between a query's terms then know nothing of OR, and `#hot OR word` is served by the relays of `#hot`. The cost is that
`a (b OR c)` may read the shard of `a` twice.

`OR` binds tighter than a space, as in web search, since in `flood OR quake from:me since:2026-01-01` everyone means the filters for both.
`after:` includes its date. Products differ on that, and including it can never hide a post.

## Authors

There are two ways, and neither is always cheaper. A word's shards cost more the commoner the word is, and the authors' shards the more authors there are.
A shard for groups of authors would not help: 300 of two million members write one post in 6,700, so a page is 130,000 postings deep in any list that is not theirs.

The reader tries the word, and turns to the authors when the next wave of shards would cost more than they do. The figures are from
`TestMeasureSearchesAmongAuthors`, for 300 authors: the median wait, and what the reader sends.

| | Word with 30,000 postings | With 200,000 | No word |
|---|---|---|---|
| Up to 100 shards of the word, four lookups an author, 128 authors at once (74ea4f5) | 510 ms, 201 kB | always partial, 1,189 kB | 1,469 ms, 753 kB |
| Up to 60 shards, two lookups, 64 at once (c6c50e6) | 516 ms, 212 kB | 1,409 ms, 645 kB | 1,265 ms, 615 kB |

The reader's uplink is the limit. More at once only queues there, which makes replicas seem late, so that standbys are asked too.

| The set of authors, with many strangers among the posts | Bytes for 300 | Strangers that pass | Word with 30,000 postings |
|---|--:|--:|---|
| Whole keys, not built | 9,600 | none | |
| Three bytes each (2bd2326) | 908 | 1 in 56,000 | 473 ms, 212 kB |
| Gaps as varints, chosen | 650 | 1 in 8,192 | 431 ms, 157 kB |

Each author is first asked for one post, and only those above the twentieth are asked again. At first that waited for all 300. In the storm
one is often missing, and 15 of 46 answers lacked a due post. Going on without the slowest tenth made that 9.

## The floor

Among 400,000 peers, 300 authors have 300 different sets of replicas. An answer that is not partial needs three of each: 900 requests, and 600 lookups
for a reader who knows none of them. At an estimated 110 bytes a sealed request, that is 165 kB of upload, or 100 kB without lookups. At 5 Mbit/s and with
the round trips, that is about 430 or 250 ms, and twenty to thirty times the upload of a search for a word. No way of reading authors' shards meets "about a search's cost".

| Another index | Why not |
|---|---|
| A shard for each group of authors | 300 authors touch nearly every group, unless there are hundreds. Four groups would each take 1,250 posts a second. |
| An inbox for each follower | A post with 300 followers would go to 315 shards, not 15, and everybody's follows would be public. |
| A cache | Every answer must hold all posts of 10 s ago. |
| One request to each peer that holds several authors | It is cheap in a small network, and changes nothing in a large one. |

None of those was built.

## The second design: remember, and say less

The first design treats each search as the first. But a member's follows hardly change, so the reader now keeps the routes that led to a whole page,
and no longer tells an author's own shard who the author is. For 300 authors alone, with five searches in a row:

| Each change by itself | Median wait | The reader sends | All send |
|---|--:|--:|--:|
| The first design | 1,294 ms | 600 kB | 1,204 kB |
| No key in the filter | 1,075 ms | 431 kB | 1,018 kB |
| Remembered routes | 863 ms | 471 kB | 770 kB |
| Later authors asked only for what could still get on the page | 1,158 ms | 611 kB | 1,148 kB |

The first two are kept (7003310). A first search then takes 987 ms and 426 kB of upload, and the next ones 728 ms and 337 kB. On top of them the third gained 5% of the
wait and cost 5% more upload, which is what is short, so it was dropped without being committed. In the storm, on one seed, the median went from 1,445 to 1,081 ms.

At first a late remembered set was joined by a fresh lookup in the same round. A contact must not count twice, so its new word was thrown away, and in a
network that had grown fivefold one run in eight was partial. Now the reader starts the author afresh.

Both designs miss the target. What is left above the floor is five requests an author where three would do, at about 220 bytes each.

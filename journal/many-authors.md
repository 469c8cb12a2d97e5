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

## What is not solved

With no word, or a very common one, the search costs 2 kB of upload an author. Asking only the peers that hold several authors once would
make it cheap in a small network and change nothing in a large one, so it was not built. A cache cannot help while every answer must hold
all posts of 10 s ago. It would take followers' inboxes, written to at every post.

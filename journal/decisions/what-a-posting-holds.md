Partly replaced by [unmarked-pages](unmarked-pages.md): marks for every tombstone.

# What a posting holds

**Problem.** A search must return verified posts in two round trips, and a four-word query must not be four
times as likely to stall.

| Option | Store | A four-word search | Outcome |
|---|---|---|---|
| Post ids in the lists, posts stored once | About 40 bytes a posting | Lists cross the network to be intersected, then 20 posts are fetched from 20 shards: two more round trips, and the slowest of 24 quorums | Rejected on arithmetic; not built |
| The whole signed post in every list | 250 bytes a posting with its key; 14 terms a post on the real corpus | Any one term's shard filters and answers | Chosen |

The choice was fixed before any code, so there is no losing commit. What had to be decided was the detail.

## Ids

An id is the time (8 bytes), a hash of the author (12) and a hash of the post (12). The first draft hashed author
and post together. A second device could then not tell "another's post" from "no such post" without asking the
network, and a tombstone needed the post's hash beside it. With the author's hash in the id, a tombstone is the id
and a signature, and can be checked alone.

The post's hash covers a salt, because otherwise the id of a short deleted post would confirm a guess at its text.
The salt is an HMAC of the time and text under the author's secret. A random one would have been simpler, but then
an import that is run twice makes every post twice. With the derived salt, the importer needs no state at all.

The version of a record leaves out the signature. An author can make many valid signatures of one post, and
replicas that held different ones would have repaired each other for ever.

## Tombstones on a page

A page must carry the tombstones of its range, or one replica could bring a deleted post back. A filtered scan of
4,096 postings passes about 200 of them: 26 KB in full. They travel as 4-byte marks instead, 0.8 KB, and a reader
asks for the proof only when a mark bears on a result.

Marks alone would have cost two more round trips whenever a hostile replica served a deleted post, which at the
storm's settings is an estimated 1.6% of warm searches: more than the whole tail. So a page with three tombstones
or fewer, which is nearly every one-word page, gives them in full.

## Who sends records

| Replicas that send records | Bytes a search, all peers | Busiest replicas |
|---|--:|---|
| Three, always the same ranks | 24 to 27 KB | Those ranks of a warm term sent 2.8 MB in 20 s, and the others little |
| Two, by turns; three send references | 21 KB | 1.1 to 1.2 MB |

(400 peers, 10 times the true rates, cold, real posts; one run each. The 2.8 MB was with the upload budget lifted.)
Three was the first guess, because any quorum then includes a full page. But bytes, not stalls, set the tail at this
load: the p99 fell from 591 ms to 409 ms with this and the other changes in [overload.md](overload.md).

## What an admission may see

The first version sent the signed post to the author's replicas for admission. A hostile one could then have shown
a post that was refused. They now get it with the signature blanked.

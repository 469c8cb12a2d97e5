# Fetching a post by its id

## The problem

A reply names its parent by id, and a reader must be able to fetch that parent from any peer. A post is always in its
author's shard, but an id holds only a 12-byte hash of the author, and the shard is placed by another hash of the key.
Ids are already stored by apps and inside tombstones, and the same draft must keep giving the same id, or an import
that is run again would publish everything twice.

## Options

Only the last was built. The costs are counts of shards, from a mean of 14 terms a post.

| Option | A post | A fetch | Older posts |
|---|---|---|---|
| A shard for each id | 16 shards for 15, and a further copy of its text | 1 read | never, unless each is published again |
| Put the key, or the shard's position, in new ids | nothing | 1 read | never, nor any backdated post, whose id must not change |
| Place authors' shards by the hash in the id | nothing | 1 read | only after every author's shard has moved |
| Ask the caller for the author | nothing | 1 read | yes, but an id is then not enough |
| **A card for each author, from hash to key** | nothing; 97 bytes once for each author | 2 reads, then 1 for that author | yes |

## The choice

The card is the only option that covers stored posts and leaves a post's cost alone. It has no signature, because the
hash in the id already proves the key. So the author's replicas can publish it: for an app that holds its own key, and
for an author who never comes back after the upgrade. Had the writing device published it, it would have needed
a record of which authors have one, and the upgrade a second mechanism.

The price is that the card follows an author's first post and is not part of it. The first replica sends it at once, and each
of the others checks two seconds after the one before.

# Editing a post

## The problem

A post could not be corrected. Deleting it and posting again left its replies on a dead id, and moved it to the top of
every list. An id ends with a hash of the post, each of a post's terms has a whole copy of it, and a reader believes no
single holder. So an edit must reach the shards of words that it no longer has, and a holder that has missed it must
not be able to bring the old text back.

## Options

Only the last was built. Sizes are from the layouts.

| Option | Verdict |
|---|---|
| A delete and a new post that names the old id | No new record. But results would have an id that is not their key in the shard, so cursors, fetching by id, receipts and live searches would each need a map. Two devices' edits leave two posts. |
| Readers ask the author's shard for edits | A read for each result of each search. |
| The same id with a revision, and the whole edit in the dropped terms' shards, as a renamed profile has | The least code. But a delete knows only the last version's terms, so the text of an earlier one stays on disk for good. Listing all former terms in the edit grows without bound, and misses crossing edits. |
| An edit that signs a hash of its text, so that anyone can cut the text off | One signature. But `signed` would no longer hold the text, which the API promises and apps check. |
| **An edit with a second signature, of a tombstone for earlier versions** | Chosen. 84 bytes more than a post, and a second signature to verify. That tombstone, the retraction, has 155 bytes. |

## The design

An edit is a post and its retraction is a tombstone, so repair, marks, hand-overs, lanes and votes carry them as they are.
The writer sends the edit everywhere, and a replica whose term it lacks keeps the retraction. One admission so covers
both. Had the writer sent the retraction, a pass would have had to admit two sums.

Three things knew that a post has one version, and had to unlearn it:

- A reference and a stored value took a post's sum from its id.
- A post that does not match was no shadow. In the shard of `ferry`, "ferry ten" must hide another holder's "ferry nine"
  from the query `ferry nine`. Sieves list edits with the tombstones for that.
- A tombstone in one alternative of a query removed the post from all. A retraction under `nine` must leave the edit in
  `nine OR ten`, so the union compares versions.

## What went wrong

- A sieve's block is checked against the store before it is kept, by ids and by which entries are tombstones. At first no
  block with an edit passed. Once they did, an edit of an edit would have passed too, and its new words been missed.
  The check now compares the sums of edits.
- An export of an edited post was imported as a second post, since the same text and time no longer give its id. A draft
  can now name the id that it is an edit of.
- At first the holders of the author's shard only retracted, since a free admission for an edit would let one hostile
  holder lift the rate. A device that was lost half-way then left a saved post that neither text found. They now finish
  the edit on a slot that the gate lends, as for late terms.

## What it costs

Milliseconds until `saved`, as the median of nine and the worst. Twelve peers of `murmur up` and a gateway shared two cores
of a busy machine. Texts were real posts of 30 to 120 characters, or several joined to 500.

| Through | Text | A post | An edit of one word | An edit of every word |
|---|---|--:|--:|--:|
| HTTP | short | 73 (134) | 80 (140) | 149 (197) |
| | long | 395 (619) | 460 (567) | 752 (1,317) |
| The command | short | 95 (153) | 121 (184) | 177 (248) |
| | long | 375 (632) | 454 (735) | 627 (1,038) |
| JavaScript | short | 82 (107) | 91 (104) | 103 (132) |
| | long | 321 (415) | 406 (696) | 586 (864) |

The time follows the number of shards, which a whole new text doubles. The page and Go were not timed apart. By the code, an edit
has three more rounds than a new post: to find the post, to ask its author's shard, and for the dropped terms.

By the code, a search that meets no edit does no more than before, apart from one more lookup in each sieve block that has
tombstones and whose page wants none. That was not measured. Edits that do not match count among a page's shadows, as deletes do.

Labels stay by the rule of the writing peer. No holder can check that, so an author's own program can change them.
Earlier texts are erased, so a reply can end up under words that it did not answer, and only "edited" says so.

The lab's workloads and its checker know no edits. Whole-network tests cover lanes, stale holders, a lying relay and three
devices at random. One with 4,400 posts, edited while and after their ranges were handed over, passed once, and was left
out since it took 96 s.

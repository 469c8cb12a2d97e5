# Posts with one timestamp

## The problem

Forty posts of one date made their word `partial` and 1.25 s slow on twelve healthy peers. A date-only import does that, and
any author could do it to any word. Four parts of the design had taken a time to name one post:

| Part | What went wrong |
|---|---|
| References | One that the reader had not resolved put the page's floor above its whole microsecond. Every first page has ten such, so it vouched for nothing. |
| Hand-overs | A microsecond could not be divided, so its shard grew without bound. A replica also refused, as impossible, a true hand-over that left nothing newer behind. |
| Marks | An author's own tombstones can have the marks of other people's posts. The reader then fetched every tombstone between its results, 190 to a page, and withheld the results when time ran out. |
| "Do you have it?" | Each write hashed every post of its microsecond. With 4,400 ties that was 29% of the peers' processor time even without the hashing. |

## References

| Option | |
|---|---|
| The whole id | 40 bytes for 16, in about 150 references a search. |
| Four bytes of the author's hash | Two keys that collide in those take 2^16 tries, and then the order is wrong. |
| The order of the list | Chosen. It costs nothing: an unresolved reference lies below whatever the page listed before it. |

What remains: two posts of one time whose sums agree in eight bytes (2^32 tries) have one reference. A hostile replica that
is the only one to send records in time could use such a pair to hide a post of that same microsecond. That was [fixed later](../bugs/cuts/short-references-hide-ties.md).

## Dividing a microsecond

These were compared by reasoning, and only the last was built.

| Option | |
|---|---|
| Stripes by hash, like lanes | Writers and offers need no change, but every page reads every stripe. From about 500,000 ties no search would get past them. |
| Ranges over all 256 bits | A hand-over no longer fits in its id, and stored shards would move. |
| The same 64-bit ranges, on the next word of the id | Chosen. Hand-overs, their ids and the rules for copying them stay as they are, and a shard is still one stretch of ids. |

One author's ties lie three hand-overs deep: the microsecond, the author, and a range of hashes. Halving the last would add a level
for each doubling, and a reader has time for about eight. Eighths add one for each eightfold.

## Marks

A mark that nobody can mimic needs eight bytes of a hash, which would add about 4 kB to a search that scans a whole shard.
Instead the reader names the ids that it doubts, and gets only those. A page now holds a whole shard's marks: at
1,024 a page, 3,600 tombstones alone took a search past its deadline, as a deleted import would have.

# A local index of each shard's other terms

**Problem.** Deep searches need shards of 65,536 posts, and a replica took 25 to 80 ms to filter one. Virtual time hides that. A word with several spellings was worse: no digest rules it out, so a page ended after 7,772 posts.

| Option | Numbers | Verdict |
|---|---|---|
| No digest and no index | 10 µs a post, measured | |
| The stored digests alone | 0.4 to 1.2 µs a post, measured. Long posts fill their 128 bits. | Kept, for entries in no block |
| An index in memory | A sketch found the candidates in 0.025 to 0.06 ms, and took 3.9 MB a shard. | A peer has 12 MB in all, and would spend over a second on each shard after every start or eviction. |
| A key in the store for each post and term | By estimate, 15 more edits a write and 500 bytes a posting | |
| **Blocks of 1,024 entries in the store** | 0.3 to 0.5 ms for a whole page; 63 bytes an entry, or 24% | Built |

[Storage](../../docs/design/storage.md#sieves) has the table. We expected the sketch's 0.025 ms. But a page of 20 takes 0.2 ms with no other word at all, and a profile puts half of a deep one in bbolt's seeks.
Larger blocks would save some of those, and make each delete dearer. Among authors a page takes 2 ms, since every entry's author is still tested.

**One rule for making them.** A block that is kept up at each write would cost a write 60 kB. So a change within a block removes it, and reads bring it back once they have wasted about what it costs.
That is also the whole migration, apart from an empty table. It is why the lab's preload is unchanged: it makes no block. The first reads of a preloaded shard pay instead, 1.5 s for a full one on each replica, which a measure of CPU must allow for.
Waste was first counted in entries. It is counted in work, since an entry that no digest rules out costs ten times the average.

A delete could have left its block, with one false candidate. But the block has hashes of the post's words.

**On real processes.** Five peers on two cores had 7,000 posts from the last release, half with `don't` and half with `isn't`. A search for both through the API took a median of 124 ms.
After a kill and an upgrade the first took 133 ms and the last twenty 6.0. After another kill the first took 7.6. The command went from 186 ms to 23. That is one run.

**Not measured.** A cold page cache. A write with its sync, on a quiet disk: on a busy one it took 0.3 to 5 ms with the look for a block and 0.3 to 3 without, and the look alone 3 to 6 µs.

**Tests.** `TestAScanMissesNothingWhileItsShardChanges`, which found that entries of one author and moment were counted twice at a bound, and `TestAShardThatIsReadGainsASieveAndStillShowsEveryChange`.

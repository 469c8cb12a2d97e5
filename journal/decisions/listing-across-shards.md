# Which shard must list a post

**Problem.** [A page speaks for a post only by listing it](mixes-of-liars.md), and a post that one page alone lists flags the answer. That flagged 7 to 16% of the scorecard's pairs with the 100th commonest word.

**How we knew.** A build printed each read that ended divided or in doubt: who listed the post, and who showed a hand-over of it.

    murmur-lab run pairs --for 20s --seed 1 --posts FILE --set settle=1s --set audit-posts=1 --set audit-searches=1

| Why honest pages differed | Cure |
|---|---|
| Replicas drop a handed-over range 10 s after moving it, and standbys up to 30 s later. One that had yet to hear of the lanes also keeps a post that its fellows sent on. | The home *refers* such a post, and a quorum of another shard must list it. |
| A read for proofs wanted listers in every shard that could hold the post: the home and each rival lane. | Only the shards that marked it are asked, which also spares the read of the home. |
| An [unmarked](unmarked-pages.md) page put every due post in its span in doubt, those of a rival lane too. In one run 78 reads for proofs were divided, mostly after the term fell silent, and 2 with the cure. | The page says between which orders it left marks out. A lane's lists its first 16. |
| A post that was held up is on one replica of its lane, 5 s after its date. It may lie far below the 20th result. | The answer ends above it, if that leaves a full page. |

Single runs of one seed in virtual time, which does not replay exactly. Waits are in ms.

| | 30th word: p50 / p99 | over 400 | 100th word: flagged |
|---|--:|--:|--:|
| Before | 372 / 1,198 | 40% | 10 of 152 |
| The first cure, and no listers from shards without the mark | 337 / 1,451 | 30% | 10 of 151 |
| All four | 330 / 919 | 27% | 8 of 152 |
| With the wait for a fifth page, and other changes made meanwhile | 315 / 852 | 26% | 4 of 152 |
| The same on seed 2, which has no run before | 252 / 452 | 3% | 0 of 144 |

The third row's eight fall in one second, in which the word's home had no three sure pages. Seven of them were covered by the other word.
The list of a million is alike: seven of its eight flags in one run were covered, in a spell when reads met three or four holders in doubt. Neither is about listing.

**The rule is as strong.** A hand-over still excuses nothing by itself. To get a referred post shown, liars need three listers in the child, and three are enough anywhere.

**What failed.** At first a child spoke for a post as it does for its own: five pages and one lister would do. `TestAnInventedHandoverBringsNoDeletedPostBack` failed at once, since the resurrecter also held the invented child.
The runs above did not wait for a fifth page before referring a post. An independent, model-run check then had one replica list a post of its own in a handed-over range, which flagged every search. The wait is back.
On paper we also let any shard speak for any other. A stale copy at the home would then overrule a lane's honest mark.

**Set aside.** Holders could drop a range together, but sleepers cannot. They could hide what they have moved, but each learns of that at its own time.

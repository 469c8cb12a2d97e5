# Electors for a set that has lost its voters

Not built. [Fences](fences.md) keep its argument and drop its machinery.

**Problem.** From 435 members on, a range that lost five of nine voters saved nothing for a day. After [the loss of a third](blackouts.md) that is one range in seven, and 93% of posts need such a range.

**The idea.** A surviving voter freezes its baseline as it was at the last lease, and stores that list with the range. It then gathers lasting statements from those electors that they have ousted the lost.
Statements add up over minutes, so a sleeper only delays the count. At about 60% the old set is closed, and the new one saves under a flag.

## What the trial showed

It was played on the standing's own states, at 4df89760, without the final healing of each story.

| Rule | Stories | Wrong answers |
|---|---|--:|
| Any whole peer saves, however far from the range | 20 with sparse tables | 2 |
| Only within a fifteenth of its table | 28, with the five that had failed before | 0 |
| The same, while newcomers join one side of a cut along the ring | 3, with tables of 120 | 3 |
| Within a twenty-first | 1, with tables of 512 | 1 |
| Frozen electors, 58% | 22 | 0 |
| Frozen electors, 35%, which must be unsafe | 20 | 0 |

The third and fourth rows are the finding. A newcomer never counts those whom its side has evicted, so a whole standing creeps towards the cut. Among 1,024 members it took 102 joins and 98 s.
The last row says that the passes meant little: no story cut a network near its middle with liars on both sides.

## Why the first form was unsafe

These came from reasoning, and each needed a repair that nobody had proved.

| Flaw | Repair |
|---|---|
| Neighbours' tables could differ by 43%, so 62% of one left 57% of another. | The lease names 448 electors for both sides. |
| An ousted member still got votes towards a split, which answered with no flag. | A statement is a strike on disk. |
| With 5% liars, a side of 42% found a majority in 8 to 13% of its samples. | Count the whole list. |
| A list from a backup or a nap could close a set that had a successor. | Statements cover the whole arc. |
| Statements could span a heal. | They expire. |
| The far side could change its list meanwhile. | Dynamic voting for each range. |
| Electors' old disks forget. | Copies do not count. |
| A collector could invent its list. | Five old voters sign it. |

## Thresholds

These are computed shares of posts saved, with 512 electors and with 1,789, if nothing else held them up.

| Lost | Liars who withhold | 56% | 58% | 62% |
|---|--:|--:|--:|--:|
| A third | 0 | 100, 100 | 99.9, 100 | 85, 99.7 |
| A third | 5% | 99, 100 | 93, 100 | 27, 32 |
| A third | 20% | 8, 7 | 7, 7 | 7, 7 |
| 40% | 0 | 63, 97 | 19, 37 | 0.8, 0.5 |

With 5% voting on both sides of the worst random cut, both sides of a range would go on with odds of 1e-2 at 56%, 1e-4 at 58% and 5e-12 at 62%, among 512. Asking 58% of the far side too makes that 1e-21.
Collecting would cost each survivor 1.2 to 4.3 calls a second for three minutes, with one collector a range.

## Why it was not built

The repairs add up to a second standing for each range, with its own lists on disk, signatures and expiry. And it would have freed few posts by itself: with the refusal simply switched off, a calm loss of a third saved 17 to 23% of them, and a storm 2%.
The baseline already is a frozen list, and a strike already is a lasting statement. What was missing was a way to tell a member whose baseline had held the lost from one whose standing had crept.

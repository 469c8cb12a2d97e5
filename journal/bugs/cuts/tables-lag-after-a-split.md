# Some tables lacked a member for over a minute after a split

**Found by** `TestASplitOfWideTablesHeals`, on 3 of 37 seeds.

**Causes.** A count of the missing entries every 5 s showed two kinds of straggler.

1. Records flow only outwards. For a member just past the near view, few of the band's partners are nearer to it than the asker, so each round was a matter of luck. Of 2,000 missing entries, one could lose ten times.
2. A distant member was taken out on the word of a partner that still lacked it. The band then shrank by one member and was no longer distant, and only a distant band's sums could undo hearsay. Its record was refused for 45 s.

**Fix.** An exchange names the records that the asker has evicted in those parts, and any partner may send their successors. Sums undo hearsay in every band but the nearest.
On the three seeds, tables were complete within 22 s of the end of the split.

**Tried first.** Any record that was signed in the last 45 s could flow inwards, which needs no new field. We took it out unrun, since honest members would then carry a liar's made-up members to every table.

**Cost.** Four bytes for each member that has left a differing part within the hour, between ranks 16 and 64.

**Test.** That one, on seeds 1 to 100.

# Tests' limits had been loosened in passing

**Found by** an earlier model-run check of the history. A reader who had made none of the changes then ran each old limit on the present code.

| Limit | Old | Loosened to | With the old one | Now |
|---|---|---|---|---|
| A share's part of the budget (ee6706d) | 5% | 10% | Holds as a floor | Restored |
| Until pressure ends (ee6706d) | 10 s | 11 s | Holds | Restored |
| `TestEveryReplicaSendsPartOfALargeShard` (d3f2a4d) | no budget | the default | In 4 of 10 runs one replica sends 0.3%, against 5%. The copy is whole | Expected failure beside the other |
| One join (de38e23) | 5 s | 10 s | At most 2 s in 20 runs | Restored |
| The ring closes (de38e23) | 15 s | 30 s | At most 7.2 s in 12 runs | Restored |
| 200 join at once (ac7e325) | 8 s | 15 s | Over it in 1 of 22 runs, and mostly near 6.7 s | Expected failure beside 15 s |
| The first joiner behind a NAT resigns (ac7e325, 7060de1) | others come 300 ms apart, half behind NATs | 20 s apart, those as clients only | **Fails in 28 of 40 runs** | Restored, with spare ports |
| Least peak of a busy searcher (236e558) | 900 kbit/s | 800 | 872 | Stays: the old one was wrong |

**The peak.** The budget is 800 kbit/s, and nothing promises more. A peak over it is the sum of the bursts, which the shares have made smaller. The upper limit is unchanged,
and with the ceiling taken out `TestNoSpanPassesTheCeilingAndPressureEndsWithItsCause` and `TestWhatAFreezeHeldBackKeepsUnderTheCeiling` fail.

**The shares.** The first test also wanted the whole budget divided by weight, within 5% either way. That was right until the reserve came, which only work that cannot wait may spend.
Shares now get 70% to 122% of that, by design. So the 5% applies to each share's floor, and to the total.

**A peer behind a NAT went on storing.** It joined a network of one on trust. After the rush its verdict was still `assumed` an hour later, in 11 of 17 runs.
The cause was the test's peers, which had no spare ports. After a rush all have sent to all, and only a knock from a new port can tell a NAT. Real processes have one.
Once the later joiners have them, it resigns within a minute in 40 of 40 runs. If the founder has one too, the first joiner is not taken on trust within the test's 5 s.

**Open: one replica sends next to nothing.** We guessed that idle partners sleep through a quick copy, since they look for lots ever more rarely. Waking them when lots are cut changed little:
in 5 of 20 runs one still sent under 1%, and in the rest 8%. That was undone. A partner may instead begin only with its first report, which was not traced. The copy is whole, and no promise depends on who sends it.

**Tests.** `TestManyJoinAtOnce` and `TestEveryReplicaSendsPartOfALargeShardWithNoBudget` show what is open.

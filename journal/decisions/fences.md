# Fences: going on after a mass loss

**Problem.** From 435 members on, a range that lost five of its nine voters saved nothing for a day, unless operators retired them. A tenth of 2,000 peers dying did that in one run of three.
[Letting any whole peer go on](../bugs/cuts/sparse-tables-two-sides.md) gave wrong answers, and [electors](electors.md) and [rosters](rosters.md) were too large to trust.

All runs are in virtual time, one a seed, on a busy machine. None has over 630 members: a loss among 330 takes a quarter of an hour to simulate, since every census then asks its whole sample.

## What held posts up

    murmur-lab run blackout-for-good --mode virtual --seed 11 --peers 450 --load 0.4 --for 150s --set nat=0% --set data=2 --set event=none --set warmup=20s --set lead-in=5s --set blackout-at=15s

With the refusal switched off, a calm loss of a third had saved a fifth of the posts, and 38 ranges with leases saved nothing. We suspected the leases. It was the standing: 27 members were split, and a split member of a large network acknowledges nothing.
With that switched off too, 203 of 204 posts were saved within 30 s from the second minute on. Repair took 0.33 times the bytes lost.

The 27 were split because the lab's `cold` networks have tables of 4√N, here 87. A third lost leaves such a table with 67 ± 5%, so some stretch of the ring is always under the share. Real tables have 512 or more.

In the storm the standing failed at any size. `TestMeasureBlackout` shows that on the overlay alone, with tables of 512, or of 256 in a build that was scaled down.

| Built, in turn | Awake survivors that are cut off, split and whole |
|---|---|
| Nothing: a share of 62% | 77, 278, 38 after 90 s |
| A share of 58% | **397, 0, 0** after 60 s |
| A few dissenters make nobody give up its baseline | 9, 144, 175 after 60 s |
| Tables of 256, and nothing else | 6, 36, 133 after 45 s |
| A census hears out its sample, and one unlucky sample ends no standing | 1, 0, 175 after 75 s, with the dead dropped |

- **A cascade of borrowers.** A member gave up its baseline if those who answered were a whole share and those who seated it were not. Near the share, one dissenter does that. Each borrower was a lender less, and in 30 s none was left. The lower share only moved the loss at which this happens.
- **Drops crawled.** A census stopped at the last vote that its level needed, so any dissent failed all 64 motions.
- **Split members did not strike,** and a drop needs nearly all who are left. With the lab's liars and tables of 256, 59 of 189 were whole a minute after the loss, and falling. With their strikes 136 were, and stayed so.

Letting a split member borrow from whole neighbours, as it may where tables hold the whole ring, changed nothing among the lab's small tables. It was not kept.

## The rule

[The design](../../docs/design/cuts.md#fences) has it. The electors' frozen list is the baseline, which changes only under a whole share. Their lasting statement is a strike, and their count is a drop.
All that is new is that a member remembers *whom it has dropped while on its own baseline*. A standing that has crept has dropped nobody.

| Option | Outcome |
|---|---|
| A fence closes the old set, which is then only owed | Rejected on paper. The lost may have formed a set that nobody here knows. Their voters would forget it as they returned, and pay the debt. Ending the doubt only by a roll call would flag every range whose five voters had merely napped. |
| **The set stays re-formed, and only its leave to save is new** | Flags end by the rules that small networks have always had. |
| Each replica needs its own fence | Rejected at first, and [then taken](#two-wrong-answers-that-we-would-not-buy). A replica that napped in that minute has none, and 6% of such ranges would lack three (computed). |
| Three voters' word | Built first. With 5% liars, 0.8% of ranges have three. |
| **Four, of which a holder's own from before a break may be one** | 0.06% have four liars, and 0.3% of re-formed ranges lack four witnesses (computed). |
| Five | 2% would lack them, which holds up 5% of posts after a third is lost (computed). |
| Keep answering unflagged in a split, and ask 62% | Tables of 448 and 640 then leave a rival 57%. And a storm leaves only about 60% answering. |
| **58% for both sides, and tables within a sixteenth** | The overlap is 16 points, where it was 12. A cut that is chosen by places leaves 4. |
| 56% | `fences.pml` fails, with 3% liars and such a cut. |
| A date for the gap of a fenced set | Rejected. The five may be whole again by creeping, and save under their own flag. Nobody here can tell that from their deaths, so newer pages would lack posts in silence. |

## Evidence

`fences.pml` holds, and fails without each of ten rules. Our first stories could not fail. Newcomers crept too slowly to reach a rival, and a cut that gave each side its own edges was stopped by the rule on lopsided tables.
Two scripted stories now can: one starts where creeping ends, and fails if no fence is needed. One has 9% liars on both sides of an even cut, and fails at a share of 53%.
Random stories also found that our first cure for the cascade left one member in 60 stories cut off after a heal. Distant voters had dropped it, and only near ones were counted.

Of 257 new stories with sparse tables, none failed. Of 80 with tables of 120, 5% liars, old disks, crowds and cuts along the ring, **one gave a wrong answer**, seed 2067.

It passes if only three liars' words count. We had put the odds of four at 0.06%, which was wrong there. Liars reach both sides, so in the arc beyond the cut they are the only old members that a newcomer sees, and so most of its voters.
Its savers were newcomers with no past, which the stories let save and the product does not. With that rule in the stories it passes, and so did the 28 that we had time to repeat.
A liar can claim a past for them, but they then need no fence: `TestKnownBugOneLiarGivesNewcomersAFalsePast` shows the same at 738536b7, before fences.
What fences add to [the known issues](../../docs/known-issues/cuts.md#lost-posts-and-wrong-answers) takes such a cut, creeping, an honest replica with the range's past on the crept side, and four liars.

These runs of the lab have 300 to 330 members, and none gave a wrong answer.

| Loss | Tables | Saved within 30 s, from a minute after it | Flagged | Repair against lost |
|---|---|--:|--:|--:|
| A fifth, in the storm | 69 | 66 of 67 | 11% | 0.6 |
| A third, in the calm | 256 | 57 of 58 | 20% | 0.3 |
| A third, in the storm | 256 | 31 of 87, and those only as the sleepers woke | 42% | 0.4 |

The run of a third in the storm ended with three writes pending. One run of `machines` on 300 members left none. The aim of at most 10% flagged is missed.

## Two wrong answers that we would not buy

As first built, fences gave two silent gaps that the refusal had not, both beside a cut that follows places. Four hostile voters could invent a fence for an honest replica whose standing had crept. And 4% voting on both sides made both whole.
So a replica must now have fenced the member itself, and a fence needs 66% of the baseline. The four liars' story passes, and the model holds with 11% where it held with 3%.

The price is the loss of a third. In a story with exactly a third lost, 3 of 16 ranges stay unfenced, and in the storm nearly all would. A range also stays stuck if under three replicas were awake for the drop (6%, computed).
**The lab's runs above predate this,** as does a calm third among 330 that saved 57 of 58 posts. They were not repeated.
What is left is a replica's own fence from before a break, which three liars can renew. Without it, every fence would end with its keepers' next naps.

## What it costs, and what is left

- A loss of 42 to 50% flags every answer. Before, it flagged only the ranges that had lost three replicas.
- A fenced range is flagged with no date for a day. After a third is lost that is one range in seven.
- While the dead are being dropped, a member sends about 300 kbit/s of censuses, for a minute or more.
- A third lost in the storm, with liars, is on the edge: 60 ± 2% answer in a table of 512. A stretch of the ring that is under 58% stays split until sleepers or the lost return, and holds up most posts.
- A range that loses all seven holders stays stuck. Its successors cannot tell it from one beyond a cut along the ring.
- Fences are only in memory. If under three holders of a range keep one at some moment, it is gone. We computed that for a tenth of such ranges within a day of the storm, and did not run it.

## A gate's replicas took their own naps for the set's

A flagged gate grants nothing in the period in which it resumed. Each replica dated that by its own last lapse, so after a loss any three naps or restarts shut the gate for the rest of a period. It now goes by the date of the doubt, unless it has had a break.
`TestNapsDoNotShutAGateThatHasLostReplicas` fails without that.

## Replicas that slept through the loss

**Problem.** When a tenth of 20,000 peers died in a storm, three ranges never saved again. A replica had to have fenced the dead itself, so it had to be awake from their eviction to their drop.

**A small network that does the same.** Of 48 members with the rules of a large network, 18 neighbours stall, nap and restart for one to two minutes, and six among ten of them die. Then all the living wake.
In every range that we read, the replicas that wrote nothing had leases, and no fence of their own, while six or more of their partners gave one.

| Option | Outcome |
|---|---|
| The waker counts its old baseline again | Rejected on paper. Those who answer may have been dropped by the five in batches, and have borrowed since. |
| More of the nine voters | Rejected on paper. Beyond a cut along the ring a replica reaches only liars, so all of them may lie. |
| Five of nine members on each side | If 72% are witnesses, a side falls short 8% of the time (computed). |
| **Five of twelve on each side, within 24 mean gaps** | It falls short 0.6% of the time. With 5% liars, 0.02% of flanks have five, where 0.12% of ranges have three hostile replicas (both computed). |

The price in safety is a cut along the ring, a standing that has crept to it, and five liars among the twelve nearest on the replica's own side.
A holder polls up to 24 members every 6 s while it waits for a fence. Most are its partners anyway.

| 36 seeds that we had not read, one run each | Some range has under three writers 100 s after the waking | Some replica still writes nothing | Longest wait for all five |
|---|--:|--:|--:|
| Own fences only | 7 | 26 | never |
| With flanks | 0 | 0 | 41 s |

`TestReplicasThatSleptThroughALossTakeItsFencesFromTheirFlanks` keeps one such case, and `TestOneFlankGivesNoFence` the guard.

## Why a lasting blackout among 240 flags every range

Half of that scenario's peers are behind NAT, so it has about 120 members, and the rules of small networks. A log of seed 40101, at a lower load, shows 72 turning split from 5 to 35 s after the loss, and none whole again.
One then had 59 live members in a baseline of 105, or 56%, where it needs 62%: the sleepers count as silent. A split flags every answer. So it is the known limit of 38%, and no fault of fences or leases.

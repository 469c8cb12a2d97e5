# Stopping many peers at once flagged every answer

Cured for clean stops of up to a third, and in part beyond. Crashes stay as they were. [A later fix](stopping-most-cuts-off-the-rest.md) goes further. **Found by** the project's own documents.

**How it showed.** Three minutes after 4 of 12 peers were stopped cleanly, 20 of 20 answers were flagged. With 10 of 15 stopped, a post stayed pending.

**Cause.** To the survivors a stop looks like a cut, and the others may be saving behind it. They can drop 28% in about 20 s, but nothing held the next stop back for that long.

**Fix.** A peer that is told to stop [runs on](../../../docs/design/cuts.md#stopping) while its stop would cost the others their whole standing, or one of its sets the majority. No rule of standing or of leases has changed,
and a peer may always run for longer, so the models hold as they are. A vote has one added field, by which peers that stop together take turns. `Shutdown` does this in the library, and `Close` still stops at once.

| Stopped, in virtual time | Flagged of 40, a minute later | Longest stop |
|---|--:|--:|
| 1 of 12, or 2 of 5 or 7 | 0 | 0.1 s, or 1 s beside a silent member |
| 4 of 12, or 10 of 30 | 0 | 20 to 42 s |
| 5 of 12 | 0 | 23 s |
| 11 of 25 | 0 to 9 | 44 s |
| 10 of 15 | all, but writes are saved | |

**Cost.** Such a stop takes up to 45 s, and a hostile voter can bring that about. Stopping all of 15 peers one after another takes 30 to 45 s, and all together at most 1 s. The first 28% to stop are then out of the baseline.
So if only about half of that network returns, and those are the first to have stopped, their writes wait where they went on flagged.

## Why it ends at 72%

The first ten stops of fifteen are the same whether the last five go on or stop too. If the five may go on as a whole network, the ten must not save without them. A shutdown would then hang on its last five peers,
although any four in five that return must be enough. One in five is 28% of 72%, so that is as far as a baseline may be helped down.

## Why crashes stay flagged

Four peers that crash and four that are cut off send the rest the same packets: none. Either half of an even cut may save, so neither may be whole. Between 28% and 40% lost, the lost may have struck members that the rest still count, and so be split by their own baseline.
The model fails without that gap (`SHARES_EXCLUDE`). And if a side of under 28% could save, the rest would have to flag whenever so few were away.

## What was not built

| Design | Why not |
|---|---|
| A signed leave, after which the peer counts for no side | The promise would have to outlast a restart. Half of a network that was stopped cleanly could then save nothing for a day. It also leaves the data of three replicas that stop together behind. |
| Resign at every stop | Every upgrade would evict each peer in turn, and a shutdown would move all data onto the last five. |

**Failed at first.** A peer that waited only until it was spared could leave those after it a baseline with several missing, so 5 of 12 were flagged in two runs of three. The last that may wait now does so until every voter has dropped them all.
And a peer that left on the first four votes of five, as real processes showed, missed the one voter that still needed its vote to drop two others. Another had seated a newcomer that its voters had not.
Of a voter whose baseline differs, a peer now assumes that it counts all of the silent and none of the new. That took quick replacements from 2 flagged networks of 24 to none of 60.
Some peers also waited the full 45 s for sets that only a former replica still had open, and would never retire.

**Tests.** `TestStoppingAThirdFlagsNoAnswer`, `TestWritesGoOnAfterTwoThirdsAreStopped`, `TestAReplicaWaitsForTwoFellowsThatStoppedToBeReplaced`, `TestAStopThatCanBeBorneDoesNotWait`, `TestAWholeNetworkStopsAndMostOfItComesBack`.

**Expected to fail.** `TestKnownBugStoppingTwoThirdsFlagsEveryAnswer`, and for crashes `TestKnownBugLosingAThirdAtOnceFlagsEveryAnswer` and `TestKnownBugLosingTwoThirdsAtOnceStopsWrites`.

Replaced by [lanes that last](../decisions/lanes-that-last.md), which are never closed.

# Lanes that were flagged or folded sent a hot term's posts to its home

**Found by** the project's own documents, which listed both cases as limits. No test had shown them.

**How it showed.** A term takes 125 posts a second, and its home has 200 kbit/s. Each figure is one run in virtual time.

| Case | Pending 10 s after the reply, before | After |
|---|--:|--:|
| Three minutes into a split of 60 members | 401 of 600 | 0 |
| 45 s after 256 lanes fell silent, in the same range | 128 of 1,000 | 0 |

**Cause.** A flagged replica may have lost its lane's closure, so it sent every record home. That also held for lanes that were opened hours after the loss, and a flag lasts a day.
And closed lanes can only be replaced by more lanes, but there are no more than 256.

**Fix.** Only unflagged replicas close a lane, and [there are none elsewhere](../../docs/design/cuts.md) while a set can save writes. So a flagged replica saves in a lane if its set has been able to since before the lane could be opened.
And 256 lanes are not folded until their range has ended.

**Considered.** Asking the home whether the lane is folded, which [two liars and a restart defeat](folding-lanes.md). Letting fewer lanes follow the 256, which peers of earlier releases would never write to.

**Cost.** If a term with 256 lanes falls silent, its readers ask all of them for up to 81 s longer.

**Left.** A flagged lane that is older than its set's return still sends its posts home, since the set cannot tell it from one that was closed elsewhere: `TestKnownBugFlaggedLanesSwampTheirHomeJustAfterAPause`.
So does any flagged lane for a day after its side has started over or retired members without being whole: those may be running, and folding.

**Tests.** `TestFlaggedLanesSaveAHotTermsPosts`, `TestATermWithTheMostLanesFallsSilentAndFlaresAgain`.

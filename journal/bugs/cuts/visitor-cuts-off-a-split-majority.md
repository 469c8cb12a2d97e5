# A newcomer that came and went cut off a split majority

**Found by** a tester, who was trying to break [the fix for brief visits](brief-visit-cuts-off-a-small-network.md). Five runs of five on processes showed it.

**How it showed.** Three of seven members are dead, and four save. An operator starts a new member, and stops it after any time. The four are then cut off, and every post stays pending.

**Cause.** The newcomer is entering, and its silence counts against the four: a whole peer elsewhere may have seated it with their votes. They are four of eight. A split side drops nobody, so that never ends.

**Fix.** The silence matters only because of those votes. So a split peer gives none: whoever comes meanwhile is a *guest*, until the peer is whole again. A guest borrows and stores as before, and roll calls ask for it.
While it is silent, the census treats it as a member that the peer has never met. That covers a crash or a nap too. The model holds with guests in four scenarios, and fails in each if they get votes. One of those is kept.

| Also weighed | Why not |
|---|---|
| A farewell takes an unseated member out of the count | It does nothing for a crash, and the member can start again beyond the cut, where it may be seated. |
| Remembering who has had a vote for a seat | A split peer asks for such votes itself, to learn of seats that it has missed. |
| Leaving guests out of the census altogether | Members find the split up to 6 s apart. Those who had listed the newcomer before would then seem to know one member more, and cut the rest off while it runs. |
| Guests in large networks too (built) | Tables that widen in a split take in old members, each its own. `TestASplitHealsThoughItsTablesHaveWidened` then left only 19 of 34 with a level. A large split side saves nothing anyway. |

**Cost.** One bit on disk for each guest. A guest is seated one census later once the split ends.

**Left.** A newcomer that came before the split was found, and was not yet seated, still counts. A side that is already cut off in this way stays so until its missing return or are retired.

**Test.** `TestVisitorsThatComeAndGoLeaveASplitMajoritySaving`, which was an expected failure.

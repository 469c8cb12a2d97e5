# Stopping most members cleanly cut off the rest

Fixed in part. **Found by** independent tests of [the wait at a stop](mass-stop-flags-a-day.md).

**How it showed.** After three of six were stopped, or eleven of 14, the last three saved nothing. After ten of 15, some ranges were flagged for a day.

**Causes.**

1. A stopping member waited only if five stayed on, though three are a whole share of five.
2. It helped the baseline down to 53%, which is what it takes to bear the loss of a fifth. But a fifth of 14 is two members, and six bear that.
3. Among members that stop together, the last that may wait was told by how many still ran. Several could leave on the same count, and take the baseline past it.
4. Those at the end of such a queue gave up after 45 s, though the baseline was still following.

**Fix.** The floor is the least baseline that is whole without a fifth of the members, in whole members. A member waits if a majority of that stays, goes by its place in the queue, and gives up only 45 s after the last drop.
No rule of standing or of leases has changed, and a peer may always run for longer, so the models hold as they are.

| Stay, in virtual time | Before, in four runs | After |
|---|---|---|
| 3 of 6, 7, 8 or 9, and 4 of 8 | cut off | whole, no flags |
| 4 of 7 | split | whole, no flags |
| 4 of 10 | cut off in two | whole, no flags |
| 4 of 12 | split or cut off | whole, no flags |
| 5 of 15 | 0 to 8 of 40 answers flagged | the same |
| 8 of 24 | split | whole, 0 to 9 flagged |

**Cost.** The second of six to stop waits about 20 s, so stopping all of six or eight in turn takes 25 to 40 s, and not about 5.
After a shutdown in turn, any four in five are still enough. But if the missing are the last to have stopped, 11 of 14 or 15 of 19 no longer are, and more ranges are flagged: 16 to 36 answers of 40 without two of twelve, where it was 4 to 16.

## What failed

Both attempts were built together, and judged by a shutdown in turn after which all but the last fifth return. Of 18 such runs with 10 to 25 members, 9 ended cut off, and 1 without them.

| Attempt | Gain | Why it failed |
|---|---|---|
| A floor with no vote to spare: five of 14 | One more member can go | Two of three networks of ten, and one of twelve, were cut off. The rest flagged every answer. |
| Below the floor, wait until the sets are replaced, while the others strike nobody | No flags with 5 of 15 or 8 of 24 | Replacing takes evictions. An evicted member returns as a borrower, whose vote makes no bare 62% whole. Sparing it the strike after a restart did not help. |

A later attempt made the farewell a promise. A member that had said farewell and fallen silent left the count at once, and came back only as a borrower, so it could never make another side.
Both expected failures below then passed. But every shutdown of a whole network is such a run of farewells, and leaves only its last members to lend.
Without those, the rest stayed cut off: in `TestFourInFiveGoOnThoughTheRestStillRunBeyondACut` and `TestAWholeNetworkStopsAndMostOfItComesBack`. Eight of ten were flagged even after all had stopped at once, and a shutdown took up to three minutes.
It trades a rare order of stops for the common one, and was not kept. A laptop that sleeps would make the same promise, and the last to sleep would be needed each morning, as they are now.

**Left.** An independent test on processes stopped eleven of 14 at once, on busy cores. Both times the last three were flagged and saved nothing for the 40 s that it watched. Ten of 14 held.
Twelve stops of 15 leave three cut off, and must. To the twelve, three that run on beyond a cut look like three that stopped last and never returned, and then the twelve have to go on.
`TestFourInFiveGoOnThoughTheRestStillRunBeyondACut` plays that run. Only the operator knows which it is, and says so with `murmur retire` or by pausing between the stops.

**Tests.** `TestStoppingMostOfASmallNetworkFlagsNoAnswer` and `TestStoppingElevenOfFourteenLeavesTheRestWhole`.
Expected to fail: `TestKnownBugStoppingTwelveOfFifteenLeavesTheRestCutOff` and `TestKnownBugStoppingTwoThirdsFlagsSomeAnswers`.

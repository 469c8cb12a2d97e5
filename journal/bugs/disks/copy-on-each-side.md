# A peer and its copy on two sides of a cut let both sides go on

**Found by** an independent, model-run test of copies and cuts.

**How it showed.** Five peers were cut into three and two. The smaller side's operator took one of the three for dead and restored its backup. That side then saved posts, and the other gave whole answers without them.
If the copy had already been running beside its original, both sides did so.

**Cause.** Standing counts keys, and its shares overlap only if each is on one side. The gap between 72% and 40% bears one key on both sides, but the rule for small networks does not: a majority with two silent is whole, and those two and the double make a side of three.

**Fix.** A peer that may be doubled votes as a returning borrower does. It is none of a side's three, and nobody is whole on its vote with under 72%. Peers of the last release already know that kind of vote.
That holds from a start on a copy, or from noticing another process with its key, until the peer has been whole by that rule and has noticed none for a minute. It outlasts restarts.
An answer from [every member of the others' baseline](restored-peer-never-settles.md) does as well as being whole.

**Two holes in the first version.** A second independent, model-run test found them. An original that had signed nothing since its restart took its copy's record for its own past, and went on counting in full.
Now any later record of its key at another address is reason enough, though only one that outbids this run is reported as `key_in_use`. And a restart ended the minute's wait, which it now begins anew.

**Two more** are in [the entry on new addresses](copy-at-a-new-address.md).

**Rejected.** Ending it when the copy has caught up: among six, it catches up from three fellows on its own side. Taking its vote for silence: a network that was restored as a whole would have no standing while one member is missing.

**Cost.** It only takes levels away. If two of five are down and a third is moved or restored, the three are cut off until one of the two returns, or for a day: answers are flagged and writes wait. So are two of three.
Among six or seven the rest are split. A side of a split that needs a restored peer for its three, or has many, is cut off. None of these can be told from the case above.

**Two newcomers do not end that cost,** as an independent, model-run test found: posts are saved again, but answers stay flagged. Five of seven are under the 72% that it takes to drop the two.
Those two and the original would be three of seven, which is a split side and saves posts. So the five cannot be whole. Dropping two of seven was not tried:
[drops under the rule for two silent members](../../decisions/cuts.md) were unsafe in random stories, and the model lacks that rule. A third newcomer before the move ends it.
`TestKnownBugAMoveWhileTwoOfFiveAreDownFlagsAnswers` and `TestAMoveLeavesNoFlagOnceThreeHaveReplacedTwoOfFive` show both.

**Left.**

- Two or more doubled keys can make up 72% on one side and a level on the other. `TestKnownBugCopiesOfTwoPeersBeyondACutMakeASecondSide` shows it.
  No rule ends that: a side on which every member answers, half of them from copies, may be a network that was restored, or have their originals beyond a cut. To doubt it would keep every restored network down for a day.
- A standing from before the cut lasts up to 18 s. That gave a whole answer without a due post in 3 of about 450 runs, since the original's two fellows renewed their leases with it.
  A peer that may be doubled now counts as restarted, in its reports and for its own lease. Both sides had had leases in three of four seeds, and then in none of 100.

**Tests.** Those in `internal/node/doubled_test.go`, and `TestARestartDoesNotShortenTheWaitOfAPeerThatHasMetItsDouble`.

# An import published an edit beside its old text, if that had no mark

**Found by** the fixes for [dates alone](import-guesses-a-date-alone.md) and [earlier readings](upgrade-reimport-duplicates.md), which left it.

**How it showed.** With an edited row of midnight, with a changed text in a table without ids, and with three odd readings of earlier releases.

**Cause.** Only a timed row with an id or an edit asked whether the network had another post of its moment.

**Fix.** Any edited row does, and any timed row of a file with seconds. It is left out and listed as "perhaps already there". The three readings are remembered, as the releases' own programs print them.

**Rejected.** Replacing the old text, by reading. Two files can each have a row 1 of the same day, and a delete is final.

**Cost.** A post from another file that shares its second with an unmarked one needs `--newest`. An edited row with a date alone waits until its file has all posts of that day.

**What is left.** A delete that is pending on another device. The edit is then the very record that an unrelated post of that second would be, as `TestKnownBugAnImportMissesADeleteThatIsPendingElsewhere` shows, so that device cannot delete it too. In a table of whole minutes without ids or edit times, a changed text is still another post.

**Test.** `TestAnImportDoublesNoEditOfAnUnmarkedPost` and `TestOddEarlierReadingsAreRememberedToo`.

# Exports from before and after an edit made two posts of one

Found by a tester, by following the guide to a theft, on processes.

**How it showed.** Both files were imported under a new key, or with `--restore`. The author then had the corrected text and the withdrawn one.

**Cause.** Under another key or date an edited line became a plain post, whose id followed from its present text. Nothing tied that to the other file's line.

**Fix.** Such a line is published as an edit, and its id keeps seven bytes of the exported one's hash: its lineage. The other five carry the epoch of purges, as in any id, so the peer makes it. Any line with that lineage then finds the copy, after any number of moves. A restore also looks for the lineage of each deleted id that it passes, since that copy may have been edited and restored in its turn. In a file that joins two exports, the later edit of an id wins.

In the other order there is no such link: the first version's copy has an id that follows from a text which the edited line lacks. So an edited line is left out, and listed, if the author has a post of its microsecond, labels and payload that no line of the file accounts for. The network's text stays, as it does under the same key.

**Rejected,** by reasoning.

| Option | Why not |
|---|---|
| Go by the time in both orders | All posts of a day can share a time, and a later file's new post of that day would be left out. |
| Give every copy a derived id | Only an edit can have one, so each would show as edited. |
| A keyed hash of the exported id | The command could not compute it. The same text and time link the two posts in public anyway. |
| Put the exported id in the payload | That is an app's, or holds a mark. |

**Cost.** Up to two more map entries for each line of a file. A copy of an edited post shows as edited.

**Not healed.** An earlier release's copy of an edited line is a plain post, so the older file still goes beside it (`TestKnownBugAnOldExportGoesBesideAnEditThatAnEarlierReleaseHasImported`).

**Tests.** `TestExportsFromAroundAnEditMakeOnePost`, `TestAnOldExportKnowsAPostThatWasRestoredEditedAndRestoredAgain`, `TestAnIDKeepsItsTimeAuthorAndEpochInAnotherLineage`.

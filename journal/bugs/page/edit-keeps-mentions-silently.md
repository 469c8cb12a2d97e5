# An edit left a corrected @name with the wrong person, and nothing said so

**Found by** a tester, by trying a public report.

**How it showed.** "Lunch at one, @anne?" was corrected to @annie. It stayed in anne's `to:me`, and was never in annie's.

**Cause.** An edit keeps its post's labels, and neither the command nor the page compared the names in the two texts.

**What was done.** The command names each mention that an edit adds or drops, and the page says so before the edit is saved. That costs the command one read.

**Left.** `to:me` still does not follow the text (`TestKnownBugAnEditLeavesAPostWithThePersonWhomItNoLongerNames`). An edit could carry other labels, since its retraction clears any term that it drops. But nothing says which `to:` stood for which name, and a parent's author or an app's own has one too. Imports also know an edit's first version by its labels.

**Tests.** `TestAnEditRemarksOnTheMentionsThatItChanges`, and `correctAPost` in the page's.

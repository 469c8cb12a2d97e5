# Under OR or NOT, a sign with no word in it counted as true

Found by an independent, model-run test of the clients.

**How it showed.** `music NOT (rock & roll)` excluded nothing, and `price £ OR dollars` found every post with `price`.

**Cause.** Pieces without a word were dropped only after the query had been multiplied out, which left an alternative with no condition.

**Fix.** Such a piece, or an empty group, now says nothing in the grammar, and an OR with such a side is refused. Dropping them
before grouping would have turned the second query into `price OR dollars`.

**Tests.** `TestGroups`, `TestWhatCannotBeSearchedIsRefused`.

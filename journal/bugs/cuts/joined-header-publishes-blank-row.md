# A joined table published a row that was blank under `public`

**Found by** the fix for [joined tables](../imports/import-misses-a-joined-header.md), which left it.

**How it showed.** `text,visibility` was followed by a file with `caption,public`. That header passed for a public post, and a row that was blank there, and so private, was published.

**Cause.** Under a column that names an audience, or after the same word as a value, no cell was remembered as a possible name.

**Fix.** It is, and a blank below it ends the read before anything is published.

**Cost.** The two cannot be told apart. So a table without times or other numbers is refused if a public post of up to three words comes before a row with a blank audience. Fill the blank in.

**Test.** `TestAHeaderThatPassesForARowPublishesNoPrivateOne`.

Replaced by [fences](../decisions/fences.md).

# Losing five of nine voters stops a range's writes in a large network

**Found by** reasoning, when [re-formed sets were forbidden to save](../bugs/cuts/sparse-tables-two-sides.md) there.

**Cause.** The four who are left cannot tell five deaths from a cut. Where tables differ, their being whole does not show that the five are not.

**What failed.** We let a whole peer save for a re-formed set if each half of its table still had 75% of the members that it remembered from the last day. That overlaps 62% of any table of under twice its size.
The post of the test was then saved. But among the 19 sparse stories that always run, seed 302681 had a whole peer on one side while three saved on the other. One of those counted 20 members and missed none: a table that has moved does not remember whom it has lost.

**What does not apply.** [Not closing a set that five voters of the last active one never named](../decisions/voters.md#what-still-stops-ranges) helps with sets that a view has passed through. Here the last active set itself is lost.

**Not tried.** Asking the whole table, just after the loss, whether it has ousted the five, and keeping that answer with the range. A split voter answers unflagged there, so it would take about seven in eight. [The gates as a quorum](../decisions/blackouts.md#the-gates).

# The `time` column was dropped beside a date with 00:00:00

Fixed. **Found by** an independent, model-run test of the clients and imports.

**How it showed.** With `date` as `2024-01-31 00:00:00`, which is how converters write a date cell, all posts were published at midnight. Two with one text on one day became one.

**Cause.** A date with any clock of its own won over the other column.

**Fix.** A zero clock gives way, in any spelling, and the date's offset is kept. Both releases refused such rows.

**Test.** `TestATimeCountsBesideADateWithAZeroClock`.

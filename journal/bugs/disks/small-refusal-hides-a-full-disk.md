# A peer just under its `--max-disk` said `catching_up`, and not `disk_full`

**Found by** the project's known issues, which listed it without a test.

**How it showed.** A simulated peer on a real file joined a network whose shards did not fit. After 80 s of `disk_full` its status advised to wait, while it went on refusing postings.

**Cause.** The store remembered only the last refusal of each kind. Once a small update would fit, the larger ones before it were forgotten.

**Fix.** It remembers the largest.

**Cost.** `disk_full` stays until there is room for that update, also if smaller ones are taken meanwhile.

**Test.** `TestASmallRefusalDoesNotHideALargerOne`.

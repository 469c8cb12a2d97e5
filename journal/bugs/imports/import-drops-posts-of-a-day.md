Replaced by [one rule for deletes at a row's time](import-right-zone-after-wrong.md).

# An import left out posts for the delete of another of their day or minute

Found by an independent, model-run test of the fixes to imports and queries.

**Cause.** [The fix for duplicates](import-newer-archive-duplicates.md) let any delete of a post's time hold it back, also where many posts share that time.

**Fix.** That rule now needs a time with seconds, or an edit. Otherwise the peer looks for the deletes of the very posts that an earlier release would have made, which
the draft names in `unless_deleted_as`. That replaced a list of times, which had the same fault.

**Test.** `TestOnlyItsOwnDeleteHoldsBackAPostOfASharedTime`.

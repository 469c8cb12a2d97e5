# A hot word's second pages are flagged now and then with no fault

**Open.** **Found by** runs with a hot word.

**How it showed.** A second page was flagged with every peer up, most often just after edits.

**Cause.** Not traced.

Nothing has been tried, and no test shows it.

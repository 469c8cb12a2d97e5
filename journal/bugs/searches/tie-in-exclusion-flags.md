# A query's canonical form could be one that replicas refuse

Found by an independent, model-run test of earlier tests' leads.

**How it showed.** `storm -⁀from:me` gave an empty, flagged answer after 1.25 s.

**Cause.** The parser's own mark, U+2040, was taken out of an exclusion after filters and quotes had been looked for. So the text sent to replicas meant something else.

**Fix.** The reader parses what it would send, and refuses the query unless that reads the same. Removing the mark earlier would have cured only this case:
a zero-width space before `from:KEY` hid the author in a like way, and the filter was dropped.

**Test.** `TestWhatCannotBeSearchedIsRefused`.

# Columns of true and false were misread

Found by an independent, model-run test of imports and the page.

**How it showed.** Posts began with "CW: FALSE". A flag named `published` made every row unreadable. A `timezone` column was ignored, and a row with a blank `published_at` was published.

**Cause.** A column got its role from its name alone.

**Fix.** Each record's values decide: a flag is no time and no reason for a warning, and `NULL` is a blank. The zone is applied, and a blank `published_at` beside another time leaves the row out.
In Mastodon's and Misskey's own records a warning is what its author typed, even "no".

A later test of the clients noticed that PostgreSQL's `t` and `f` were no flags. A table with `is_retweet` lost every row as a repost. They now count.
A test of that fix showed that two stray quotes could then publish a row marked `t` inside another, in a table without times. Flags of one letter now show such a row, as longer ones did, if the row around it has one too. Without that condition a quoted `f(x,y,z)` was refused.
Those of one digit do not, since every quoted text with a line that starts "1,500" would be refused: `TestKnownBugAStrayQuoteSwallowsARowWithAFlagOfOneDigit`.

**Tests.** `TestFlagsAsPostgreSQLWritesThem`, `TestColumnsOfTrueAndFalse`, `TestTimesInSeveralColumns`.

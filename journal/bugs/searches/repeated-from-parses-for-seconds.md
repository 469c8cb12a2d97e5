# A query that repeated `from:me` took the parser over 10 s

Found by an independent, model-run test of crashes, hangs and guards.

**Cause.** Each `from:` was taken off the query's size, with four bytes more, and authors were counted only after grouping. Grouping copied the whole list for each one.

**Fix.** Authors are counted before grouping, and only they and what parts them are taken off the size. Those that stand together are gathered in one pass.

**Test.** `TestWhatCannotBeSearchedIsRefused`.

# The documented way to keep a query within some authors did not

Found by an independent, model-run test of the fixes to imports and queries.

**Cause.** A user's query that began with the word `OR` joined the list before it.

**Fix.** The docs and the example put `AND` between the two, after which nothing binds more loosely. **Test.** `TestGroups`.

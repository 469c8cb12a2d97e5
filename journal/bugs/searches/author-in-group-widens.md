# An author inside a group widened the whole query

Found by an independent, model-run test of the clients.

**How it showed.** `from:@ana AND (storm OR from:@bob)` gave every post of both.

**Cause.** An alternative had one list of authors, of whom any would do, and AND joined two lists end to end.

**Fix.** An alternative keeps its lists apart, and the reader intersects them once names have become keys. Authors that stand together are still one list,
as `from:KEY1 from:KEY2` has always been. Refusing two lists would have been less code, but an app that adds its follows to a user's query makes them.

**Cost.** `from:a AND from:b` and `(from:a) from:b` used to find both authors' posts, and now find none.

**Tests.** `TestGroups`, `TestRandomQueriesMeanWhatTheySay`, `TestAuthorsOfSeveralListsMustBeInEach`.

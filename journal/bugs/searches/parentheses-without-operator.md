# Parentheses without an operator turned filters into words

Found by an independent, model-run test of the clients.

**How it showed.** `storm (-drill)` gave only the drill, and `storm (from:@ana)` nothing, both as whole answers.

**Cause.** Parentheses grouped only in a query that had `OR`, `AND` or `NOT`. Elsewhere they were part of the word, so `(-drill)` was the word "drill".

**Fix.** They always group. A word keeps those that are its own: `f(x)` as before, and `(s)he`, which an operator elsewhere in the query used to split.
The fuzz test had demanded the old reading for queries with parentheses, and now demands it only for those without.

**Tests.** `TestGroups`, and `TestRandomQueriesMeanWhatTheySay`, which compares the parser with an evaluator that shares no code with it.

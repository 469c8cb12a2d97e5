# A thread with ten replies that lack `root:` showed nothing

**Found by** a tester, on processes and in a browser. [An earlier fix](thread-shows-one-level-of-bare-replies.md) had caused it, and no release has it.

**How it showed.** The page said "The query is too long: 526 bytes", and showed no post. Anybody could do that to any thread.

**Cause.** It asked for the replies to ten parents at once, and only nine fit in a query. The failure of that search failed the whole thread. The tests' scripted peer took any query.

**Fix.** The number follows from the lengths. If such a search fails for any reason, the thread shows what it has, as partial. The scripted peer refuses the queries and limits that a real one does.

**Test.** `TestAThreadShowsManyRepliesThatNameOnlyTheirParent`. The tester's script shows all 16 posts.

# A thread showed one level of an app's replies

**Found by** a review of the known issues.

**How it showed.** Replies that named their parents, and no `root:`, showed only below the first post and the opened one. The summary called that thread whole.

**Fix.** The page reads the replies to each such reply, [nine parents](thread-of-ten-bare-replies-is-empty.md) to a search, and up to eight searches for each 300 replies. If more are left, the thread is partial, and **Try again** reads further.

**Left.** A reply without `root:` to one that has it is still missed. To find those, each refresh would read a shard for every post of the thread.

`to:me` still misses an `@name` without its label. Two cures were weighed, and not built:

| Cure | Why not |
|---|---|
| The module adds labels by default | It would sign labels that a gateway has chosen, and a dated draft would no longer make the same post. Stored posts would not gain any. |
| `to:me` also searches for `@username` | Whoever takes a name would get its former bearer's mentions. `to:me OR @name` does it for those who want that. |

**Test.** `TestAThreadFollowsRepliesThatNameOnlyTheirParents`.

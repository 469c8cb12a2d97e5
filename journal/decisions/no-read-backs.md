# Replicas no longer read posts back

This replaces what [serving](serving.md) says about reading back.

**Problem.** Every 15 s a replica had a distant member read one saved post from one fellow, and an unflagged page without the post began a trial. A review of the design asked what that buys.

- It convicted only careless hiders. The trial was of one post, which the summons itself brought, so a replica escaped by showing that post and hiding the rest.
- A page is not signed, so the verdict rested on readers' words. [One lying reader](../replaced/one-reader-bans-honest-replica.md) had an honest replica banned, and after that fix nine still could.
- No answer depended on it. A reader merges the holders' pages, so one honest page shows the post whether or not the hiders keep their places.

| Option | Verdict |
|---|---|
| Keep it | It frees a set of three careless hiders within a minute, and gives colluders a second way to ban an honest peer. |
| Sign every acknowledgement, and prove the hiding with a signed page | Not built. About 5 kB and 75 signatures a post (computed), and a signature on every page. |
| **Remove it** | Taken. It removes one request and about 200 lines. Only what a juror sees for itself can now convict. |

**Cost.** Replicas that acknowledge and hide keep their places. Their set then lives on its honest holders, so it is flagged sooner when those are away. It always was so for hiders that took the least care.

**Tests.** The test that three such hiders are banned became `TestReplicasThatHideWhatTheyAcknowledgeHideNothing`, with the same attack. It asks for a whole and right answer after every post, where the old one looked once, after the ban, and allowed a flag.
The test of lying readers went with the readers.

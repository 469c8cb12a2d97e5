Replaced by [ids that never change](../decisions/ids-never-change.md).

# A post's first id did not find the replies that carry it

**Found by** an independent, model-run test of the fixes.

**How it showed.** A post was signed anew, and an app's reply named its first id. Other peers found the reply by that id, and the author's gave a whole, empty answer.

**Cause.** That peer replaced the id in the query's text, even inside quotes, though not every reply is signed anew.

**Fix.** The parser takes such a label for either id, and excludes both under a minus sign.

**Cost.** Such a label reads two shards, and counts as two alternatives.

**Test.** `TestAFirstIDFindsTheRepliesThatCarryEitherID`.

# A gateway took a saved post out of every search, with an edit's retraction

**Found by** a tester, by reading `checkAdmission`.

**How it showed.** An app signs an edit and its retraction. A gateway answered 429, dropped the edit, and wrote the retraction to the post's words with no admission. Whole answers on honest peers then lacked the post, under all of its words, for good.

**Two causes.**

1. A replica took any tombstone without a pass if it held that key. That was meant for deletes, and a retraction has the same kind. Its pass is what shows that the author's shard has the edit.
2. A retraction named no terms, so it held under the words that its edit keeps too. One holder could therefore bring it by repair or in a page. So could anybody who cut it out of an edit whose device had stopped halfway.

**Fix.** Only a delete goes without a pass. A retraction now signs the homes of its edit's terms, and does not hold at those. `Entry.Check` judges that, so writes, repair, visits, pages and relays have one rule.
The module works the terms out itself before it signs, and a writer no longer follows a retraction that a replica of its own shard shows it.

| Option for the second cause | Verdict |
|---|---|
| Sign the terms that the edit drops | The author's shard can name a crossing edit that the signer never saw, whose words must be retracted too. |
| A Bloom filter of the kept terms | A false positive leaves the old text under a dropped word, in plain use. |
| A Merkle tree of them, with a proof for each shard | Constant size, but one retraction would have a different form in every shard, and duties and passes name one. It hides little: a delete's tombstones already show which shards had an id. |
| The whole edit in the dropped shards | Right by construction, but a delete could not find those copies of its text. |
| **List the homes of the kept terms** | Chosen. Exact, and the same record everywhere. |

An edit does not carry the list, since it follows from the text. The edit's text rules say that it has one, so earlier modules still read new edits, and stored edits verify as they did.
The price is that the terms of an edit must never change under its rules. `TestStoredEditsStillOpen` guards that.

**Cost.** Wire version 5 and store version 6. A retraction grows by 8 bytes a term, from 155 to about 275 bytes, and verifying an edit splits it into words once more. An earlier module refuses to sign an edit.
The module and the peer gave the same terms, in the same order, for 200,000 real posts.

**Left.**

- A gateway that is also a holder, or has one's help, can still bring the retraction to the words that the edit **drops**. The post then leaves those, as its author asked, and never gets its new text. `TestKnownBugAGatewayAndAHolderCarryOutHalfOfAnEdit`.
  Only the author's shard knows whether the edit was made. Repair could ask it, but a range's lease would then wait for another range. Readers could ask when holders disagree, but the retraction spreads by repair within seconds. Neither was built.
  A cure needs holders that keep a displaced post aside until the author's shard has answered.
- Terms beyond an edit's first 480 are not spared. That takes hundreds of different characters of an unspaced script.

**Tests.** `TestAStrangerCannotWriteARetractionWithoutItsEdit`, `TestAHolderCannotSpreadARetractionUnderAWordThatItsEditKeeps`, `TestPagesCannotShowARetractionUnderAWordThatItsEditKeeps`, and `TestTheJavaScriptModuleGivesAPostTheTermsThatAPeerDoes`.

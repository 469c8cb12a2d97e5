# A later post with the same words was shown as saved and never made

Found by an independent, model-run test of imports and the page.

**How it showed.** A reply was lost, and the member threw the draft away. The next post with those words got the first one's receipt.

**Cause.** The request id lasted until a post succeeded.

**Fix.** It ends when the draft is emptied. A draft that is kept may still be meant as a new post, which the page cannot know, so a repeat shows the post's date and offers "Post another". If the first post has been deleted, the draft stays and the dialog says why.

**Rejected.** A new id at every edit would post twice after a character was typed and taken out again.

**Tests.** `TestALaterPostWithTheSameWordsIsMade` and `TestARepeatSaysWhatBecameOfTheFirstTry`.

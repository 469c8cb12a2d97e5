Replaced by [ids that never change](../decisions/ids-never-change.md).

# A live search of a thread missed the replies once its post was signed anew

**Found by** the fix for [replies to a first id](reply-to-first-id-unfound.md), which left it.

**How it showed.** A phone with a fast clock took a post offline and followed `reply:` with its id. The post was saved under another id, and the stream gave no reply to that.

**Cause.** A stream parsed its query once.

**Fix.** It notes the aliases that the parser was given. When one changes, it parses again and reads all that it looks after.

**What is left.** Only the author's device knows that the two ids are one post.

**Test.** `TestALiveSearchFollowsAPostToItsNewID`.

Replaced by [ids that never change](../decisions/ids-never-change.md).

# A repeat called a post deleted that showed

**Found by** a model, in its work on posts that are signed anew.

**How it showed.** A post by a wrong clock was signed anew and saved. Its identity was removed and imported again. A repeat of its `request_id` then said `deleted`.

**Cause.** The request's note names the first id, and the removal erased the link from that to the second.

**Fix.** The removal first writes the present id into each such note. A link that an earlier release has erased cannot be found again.

**Test.** `TestARepeatFindsAPostThatWasSignedAnewBeforeItsIdentityWasRemoved`.

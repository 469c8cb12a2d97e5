Replaced by [ids that never change](../decisions/ids-never-change.md).

# A post showed for an hour after another device had deleted its first id

**Found by** the fix for [deletes of posts that are signed anew](delete-misses-redated-post.md), which left it.

**How it showed.** A phone whose clock was an hour fast took a post offline, and the laptop deleted that id. The phone saved the post under the right date, and it showed until the hour had passed.

**Cause.** No replica takes a tombstone that is dated ahead, so the phone found no recall.

**Fix.** The laptop leaves a note in its place, which has no date and names the id by a hash. The phone looks for that too.

**What is left.** The laptop's delete is listed as pending until its date, though the post is gone. An app's key gets no note.

**Test.** `TestADeleteElsewhereOfAFirstIDTakesEffectBeforeItsDate`.

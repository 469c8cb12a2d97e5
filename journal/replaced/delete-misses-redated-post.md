Replaced by [ids that never change](../decisions/ids-never-change.md).

# A pending delete never took effect if its post was signed anew

**Found by** an independent, model-run test of the clients.

**How it showed.** A phone whose clock was 5 s fast took a post offline, and the laptop deleted that id. The phone saved the post under a new id, and the delete waited for ever.

**Cause.** Only the phone can finish that delete, and it looked for recalls only after a start, a cancel or a hold.

**Fix.** Signing anew begins those looks too.

**What is left.** Removing the identity erases the link between the two ids. After a new import, a repeat of the `request_id` says `deleted` of a post that shows.
No replica takes a delete that is dated ahead. So if the clock was an hour fast, another device's delete of the first id stays pending for that hour.

**Test.** `TestADeleteElsewhereFindsAPostThatWasSignedAnew`.

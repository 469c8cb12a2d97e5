Replaced by [ids that never change](../decisions/ids-never-change.md).

# A thread written offline fell apart if the clock was wrong

**Found by** an independent, model-run test of the clients.

**How it showed.** A phone whose clock was 5 s fast took a post and two replies offline. All three were signed anew, and the replies still named the first ids, which no other peer knew.

**Cause.** Labels and queries were never passed through the note that links the two ids.

**Fix.** A post waits while it names a pending one that is to be signed anew, and is then signed with the current ids. Queries get them too.

**Not chosen.** Putting the ids right when a draft is composed. A repeat with its `request_id` would then have other labels, and get a 409.

**Cost.** A reply that names a first id gets a 202 even online, and takes a cutoff and a second admission.

**What is left.** A live search that was opened before the post was signed anew goes on following the first id.

**Test.** `TestAThreadStaysWholeWhenItsPostsAreSignedAnew`.

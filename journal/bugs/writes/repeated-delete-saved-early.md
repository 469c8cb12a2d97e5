# A repeated delete was called saved while its post still showed

**Found by** the project's own documents, which had [reasoned it out](../../decisions/admission.md) but not seen it.

**How it showed.** A term takes no tombstones, the deleting device leaves, and the eight peers around the author's shard leave one by one. Another device repeats the delete and gets `saved`. A whole answer still has the post.

**Cause.** The duty to deliver a tombstone was kept by the holders that saw the delete begin. Repair copied the tombstone and not the duty, and a tombstone does not name its post's terms. A rename had the same fault.

**Fix.** A reply to a fetch carries the versions that its entries have yet to displace, and the receiver syncs the duty before it keeps the entry. A shard that has handed the record over keeps it until the duty is done, so that its newcomers inherit it too.

**Not chosen.** Each retry of a duty could tell the author's replicas of it. That leaves the seconds between two retries open, and minutes in a backlog.

**Cost.** A tombstone or rename that is copied in its first seconds brings its old version along. The second release ignores the field, so a set must be upgraded to gain from it. A duty whose holders have all gone cannot be recovered.

**Test.** `TestARepeatedDeleteWaitsForItsTermsThoughItsHoldersHaveChanged` fails without the fix.

# A delete that was lost after its first day stayed lost

**Found by** a model-run reading of the documents.

**How it showed.** Two days after a delete, every holder's disk went back: under one word, in the author's shard, or everywhere. The post showed for good. The recheck of the device that had made it could even put it back under further words.

**Cause.** A delete's check ended after a day, since its sites tell what the post said. And a post's check that met a tombstone only ended, or went on looking, though another shard still showed the post.

**Fix.** After its first day, the check of a member's delete, or of a profile's removal, goes on at the author's shard alone. That tells nothing of the text, and its holders take a tombstone that is put back to the terms.
A post's check that finds a tombstone in one shard and the post in another makes the delete again.

**Cost.** About 300 bytes on the device for each delete, for good, and four looks in its first year. A look that misses a post at a site reads that site once more.

**What is left.** The post shows until the next look. If only a word goes back, and the post's device has already seen the delete, nobody notices. An app's deletes are still looked for only for a day.

**Test.** `TestADeleteThatIsLostAfterItsFirstDayIsMadeAgain`, whose three cases failed before.

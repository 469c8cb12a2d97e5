# A burst by an exported identity was slow to begin saving

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** Of 600 posts at 800 kbit/s, the first 20 were saved after 29 s, and after 15 s without the export.

**Cause.** A post that had queued for over 5 s paid for its upload, found its ruling too old, and went back to be admitted and to pay again.

**Fix.** It keeps its turn, and asks its author's shard once more. The same run took 20 s.

**Wrong guess.** We first counted claims, which were the same before and after: the waste was in upload.

**Cost.** The extra round remains. In virtual time 200 posts at 400 kbit/s take 58 s (69 s before), and 40 s without the export.

**Test.** `TestABacklogOfASharedIdentityWastesNoUpload`.

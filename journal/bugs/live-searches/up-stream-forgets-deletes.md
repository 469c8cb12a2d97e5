# Under `murmur up`, a resumed stream missed the deletes made while its peer was down

Found by an independent, model-run test of the fixes to searches.

**How it showed.** A post that the stream had given was deleted while peer 0 was down. The stream went on and said `current`, but never `deleted`.

**Cause.** The restarted peer's stream knows nothing of what the last one gave, and the splice used its own record only to drop repeats.

**Fix.** Before it is `current` again, the splice fetches each post after the new `since` that it gave and the new stream has not. A whole answer without the post is a delete. If it cannot tell, it opens the stream again a second later.

That left the deletes of posts below the new stream's first page unreported. It now [resumes](up-stream-reopens-as-new.md) from the old `since`, so it looks after the same posts, and fills the gap where it used to say `skipped`.

**Tests.** `TestAResumedStreamReportsTheDeletesThatItMissed` and `TestAResumedStreamFillsItsGapAndLooksAfterItsOldPosts`.

# Over HTTP, a busy stream said `deleted` for a post that it never gave

Fixed. **Found by** a run of processes at 60 posts a second. The cause was found by reading, and that run was not repeated.

**Cause.** The splice, which joins a peer's streams across restarts, dropped every post and edit that was dated before the last `since`. It did so on a stream that had never been resumed, too.
But a busy stream moves `since` on, and still gives what it then finds below. So those posts were lost on the way to the client, and their deletes passed.

**Fix.** The splice drops only what lies below the place where it last resumed, and posts and deletes go by that one test. It remembers an earlier stream's posts until the next restart, since the present one may find them again. It passes on no second delete of a post.

**Test.** `TestAStreamPassesOnWhatItFindsBelowItsSince`.

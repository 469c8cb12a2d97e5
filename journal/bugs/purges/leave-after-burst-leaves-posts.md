# A purge missed the newest saved posts

**Found by** an independent, model-run test of the write path.

**How it showed.** After 200 posts in 4 s, `leave` reported success and erased the secret with 46 to 87 of them still up.

**Cause.** The purge listed the author's shard once, with a search, and a search promises only the posts that were saved 10 s before.

**Fix.** A purge also goes through its own peer's receipts and outbox, which are complete for an identity that lives on one device. For any other, and for an app's key, it lists again 10 s later.
A scan that excuses nothing would have spared the wait here, but [a post on its way from another device](leave-misses-pending.md) needs it anyway.

**Cost.** A purge of all takes at least 10 s if the secret was ever exported or imported, or an app holds it.

**Test.** `TestAPurgeCoversABurstThatIsNotYetDue`, for one device, two, and an app.

# A purge published the pending posts that it was to delete

**Found by** an independent, model-run test of the write path.

**How it showed.** Of 50 pending posts, 20 to 32 first showed after their purge was accepted, and ten saved posts stayed up for a period.

**Cause.** A pending post was stopped only when one of eight workers reached it, and a worker stayed with a delete that waited for the rate.

**Fix.** The orders are read before the outbox is opened, and a barred post makes no attempt. What shows is deleted first. A worker moves on from a delete that has to wait, and the purge waits for those at its end. Its deletes get into a full outbox.

**Test.** `TestAPurgePublishesNothingAndDeletesWhatShowsFirst`.

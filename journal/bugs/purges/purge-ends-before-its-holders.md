# A purge was saved while its holders were still deleting

**Found by** one failure of `TestAPurgeCoversABurstThatIsNotYetDue`, which passed on four other seeds and builds. Adding a line of logging before the failure made it pass. Printing only afterwards kept it.

**How it showed.** A laptop purged while its phone still had posts pending. Ten seconds after `saved`, a whole answer had one of them.

**Cause.** Posts reached the author's shard after the first sweep had passed their dates. When the cutoff came, the holders put tombstones in their places and took on their deletes. The last sweep thus listed nothing.
The holders needed 19 s to reach that post's word, and would have needed as long as any outage there.

**Fix.** The last sweep also asks the replicas for the posts that they have yet to clear, and deletes those itself. A post proves itself, so one replica's word is enough, and a liar can only have each old post deleted once more.
The purge uses the tombstone that its cutoff implies. The author's own would make another device drop a post that it should hold for her word.

**Not chosen.** Sweeping until a pass finds nothing only narrows the race. A list of unfinished tombstones proves nothing, since anybody can make one from a cutoff, and a liar could keep the purge pending.

**Left.** Only the home of the author's shard is asked. A child applies cutoffs now and then, and a delete that it begins during the purge's last seconds is not waited for. Nor does an app's purge wait, which is `saved` with its cutoff.

**Test.** `TestAPurgeFinishesTheDeletesThatItsHoldersHaveBegun`.

# An ended purge came back after a loss, and deleted posts that were saved since

**Found by** a tester. The sixth release has it too.

**How it showed.** Among 20 members, an author purged on her phone and switched that off. The seven holders of her shard died, and the loss was accepted. On her laptop she published five posts dated 2020, which were `saved`. Within 10 s of the phone's return all five were deleted for good, with no question. One returning holder did the same.

**Cause.** A device signs an old date in the epoch of the purges that it has heard of, and the shard no longer showed any. So the laptop signed in epoch 0. A recheck or a returner then put the cutoff back, which deletes whatever has an earlier date and a lower epoch.

**Fix.** A *leap*. When a backdated post meets a shard with a loss, its device first saves an announcement there: dates up to the gap's are signed in an epoch that no lost purge has. It works like that of a purge, so other devices sign alike, and every later purge takes a higher epoch, also once the loss is found.
The epoch is the top ten bits of the gap's date in seconds. That is over 400, and grows by one every 49 days, so it also passes a leap that an older loss has made and this one has taken.

| Option | Verdict |
|---|---|
| A recheck asks before it puts a cutoff back | A returner does the same harm, and has nobody to ask. |
| Holders spare what came after the gap | Nothing signed says when a post came. The cutoff and the id would still make a tombstone that every reader accepts. |
| Ask the member | She can only take the risk, or give up the post. |
| Sign in the highest epoch | No later cutoff could delete those posts. |
| Derive the epoch, and tell nobody | Once the loss is found, the next purge has a low epoch and spares them. |
| **Derive it, and announce it** | Chosen. |

**Found on the way.**

- A new epoch is a new id, so an import would have doubled every post that the words still show. A draft is therefore looked for under its words, until one of them is whole, and keeps the id that it has there.
- A tester then imported an archive again where all of its words were lost too, and brought the holders back. Each post showed twice, and a deleted one showed again. Nothing can tell such a draft from a new one, and that harm needs no purge at all. So only a draft that a whole word lacks takes the leap.
- An export from another network would no longer have kept its ids, and replies would have lost their parents. So an import names the id of each line, and the post keeps that.
- A purge that began under a flag checked only for another of the same epoch. Epochs now jump, so it is held for any that is not lower.
- At first only a post's own job made the leap. Just after a loss that took 3 s, by when the request had been answered, so the post was held. An import, and a draft of a purged date, now look for a loss before they are signed. A lone post could still be held so on a slow link, which [exempt posts](posts-that-cannot-leap.md) have cured.

**Cost.** Each import, and each draft of a purged date, takes one more read. Under a loss, a post that is dated back into the gap needs the network and about three more reads, and the first also a write and a second slot. It gets another id if it is exported to another network.
One that was already pending, as under the flag, is held as `purge` though there may have been none, since only its member may change its id. After a leap about 590 epochs are left, and not 1,023.

**What was left.** An app's post, one whose words all have a loss too, one that was confirmed under the flag and one that keeps its id could not take the leap. Most are now [exempt](posts-that-cannot-leap.md).

**Tests.** `TestALostPurgeThatReturnsSparesWhatWasImportedSince`, `TestAPostThatWaitedOutAFlagIsHeldForALostPurge`, `TestPostsThatTheirAuthorsShardHasLostKeepTheirIDsInAnImport`, `TestExportedPostsKeepTheirIDsWhereAllOfThemIsLost` and `TestAnArchivesPostsKeepTheirIDsWhereAllOfThemIsLost`.

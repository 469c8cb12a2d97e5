# A saved unfollow lost to an earlier follow from an outbox or a file

Fixed where the peer holds the identity's secret.

**Found by** a tester, as the other half of [a later follow's loss](later-follow-loses-to-pending-unfollow.md), and by a review of [the export of follows](../imports/export-lacks-follows.md).

**How it showed.** A phone followed a key and lost its link. A minute later a laptop unfollowed that key, and got `saved`. When the phone came back, the key was followed. A published unmute went the same way. An import likewise followed again somebody who had been unfollowed, unless the file had the very record that was deleted.

**Cause.** An unfollow left only the tombstones of the records that it saw. Both earlier entries took it that anything more would make the key public. But only the author's devices need to know it.

**Fix.** A change leaves a *removal*: a set record that names up to 15 keys by their MACs under the author's secret. It ends the records of those keys that are dated before it. Readers ignore it, and three places apply it:

- A pending record looks for one before each try, where it already looked for a withdrawal. A pack gives way to the entries of its other keys.
- The removal's device reads the list 10 to 20 s after the removal is saved. That covers a removal that was itself pending while the follow arrived.
- A follow with `unless_deleted` is held back by one. An import sets that for every follow. `--restore` dates its follows anew.

| Not chosen | Why |
|---|---|
| Readers apply removals | They would need a tag that anybody can test against a key, so every former follow could be found for good. Each read of a list would also grow with its history. |
| Remove-wins without dates | Of two pending requests, the earlier unfollow would beat the later follow. |
| No margin between the dates | Two peers' times differ by up to 2 s, so a follow just after an unfollow could be deleted. Within that margin the follow stays. |
| A removal before the deletes | A repeat after the rate must know which unmutes are done. So each removal comes after the deletes, and marks its keys as delisted. |

**What the fix nearly broke.** A repeated follow used to post nothing while the device had one pending. With a removal between the two, the pending one would end and the later request with it. A repeat now always posts. Likewise the cancel of an unfollow's delete now cancels its pending removal, which would do the delete's work.

**What a tester then found,** on processes:

- A restart within 20 s of a removal's save let the earlier follow win, since only a goroutine knew that the read was owed. A note on disk now does. `TestAnUnfollowEndsAnEarlierFollowThoughItsPeerRestarts`
- A removal that waited for the rate was held for an old purge, as a post would be. It publishes nothing, so it now passes. `TestAnUnfollowThatWaitsForTheRateIsNotHeldForAnOldPurge`

**Cost.** An unfollow takes a slot of the rate, and so do each 15 unmutes. At first an unfollow got a 429 if there was none, though its key was off the list, and the page said that nothing had changed. Its removal now waits in the outbox. Each leaves a record for good, which shows when something was taken off, and that two removals name one key. The list is read once more, and each imported follow costs a search.

**Left.** An app's peer has no secret, so it neither makes removals nor reads them: `TestKnownBugAnAppsUnfollowLosesToAnEarlierPendingFollow`. Whatever that peer could work out from a key alone, anybody could. The cure is a secret that the app derives and hands to its peer, which changes the API and trusts a gateway with it. An earlier release's unfollows left nothing, so an old file still undoes those, as it does an app's (`TestKnownBugAnImportFollowsAgainWhomAnAppHasUnfollowed`).

**A failed attempt for apps.** We let an app's peer make and read removals with the author's public key in place of the secret. The follow then no longer won, but stayed pending for good: its peer cannot sign the delete that ends it. It could drop an entry that has never left, but not one that has, nor unpack a pack. And anybody could test such a tag against a key, and so find every former follow and mute. We took it back.

**Tests.** `searches/removals_test.go` has seven orders of saved and pending requests, each with the devices returning in both orders. `TestAnImportHeedsTheUnfollowOfAnotherRecord`.
`TestNothingThatIsSavedIsLostOnThreeDevices` mixes follows, posts, edits, deletes, cancels, exports and imports with cuts, restarts and wrong clocks. It failed on 4 of 16 seeds before, each time by this bug, and on none of 240 after.

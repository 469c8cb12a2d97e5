# An unmuted key came back, once its pack had been renewed

**Found by** a tester, in the fix that [renews keys](later-follow-loses-to-pending-unfollow.md). No release had it.

**How it showed.** A phone took one key out of a pack of 16, and slept while it posted the pack's entries. A laptop muted the same 16 and published, and then unmuted a friend, which was `saved`. When the phone woke, the friend was on the list again. The JavaScript module needed no sleep, only one slow client.

**Cause.** A removal beats another device's unpacking only because both name the same entry of the same pack. So a pack may go only once all of its entries are saved or deleted. A renewal deleted it without that. The later removal then unpacked the new pack, and made no tombstone for the old pack's entry, which was still to come.

**Fix.** A renewal replaces entries only, in Go and in the module. A pack stays, and its renewed keys get entries.

| Not chosen | Why |
|---|---|
| The new pack names the old one | After a second renewal it would have to name both, and so on without end. Earlier releases would not heed it. |
| Delete the old pack's 16 entries unposted, and then the pack | It would keep a renewal at one slot. But a delete waits for its post, and apps would need a new kind of step to learn the IDs. |
| Let all renewals of a pack share its entries | An earlier removal's tombstone would take the renewed key at the next unpacking. |

That showed a needless renewal. A publishing chose its keys before it had the list's turn, and so renewed the pack that the one before it was just posting. It now chooses in its turn. Two tests had required that a renewed pack is deleted, and now require that it stays.

**Cost.** To renew all of a pack takes 16 slots of the rate, not one. That falls mostly on an app that gives `publishMutes` or `follow` its whole list again: it should give only the changes.

**Why no test saw it.** The seeded test of crossing changes never renewed. Its new twin does, and lets devices sleep through several changes of the others. It fails on the old code in 6 of 60 seeds. Its first draft also failed on the fix, wrongly: it expected a removal to beat a first addition that was still unsent, after a renewal had made the key a member.

**Tests.** `TestCrossingRenewalsLoseNoKeyAndBringNoneBack`, `TestARemovalAfterARenewalBeatsASleepersUnpacking`, and in `js/mutes.test.mjs` "a removal after a renewal".

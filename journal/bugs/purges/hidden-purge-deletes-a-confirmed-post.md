# A hidden purge deleted a post that had been confirmed under the flag

Fixed where the peer holds the identity's secret.

**Found by** our own tests of [exempt posts](posts-that-cannot-leap.md), where it was left open.

**How it showed.** An author purged, and her shard's holders were then lost or cut off. A backdated or offline post on another device was held as `flag`. She confirmed it, and it was `saved`. When the holders returned, they deleted it for good.

**Cause.** The post had epoch 0 and an earlier date than the purge. It had once been signed as exempt, but that was taken back: with no leap, every later purge has a low epoch too, and holders spared the post from those as well.

**Fix.** The post is exempt again. Before it goes out, its device saves a note among the recalls, with the post's order, three bytes of its hash and the network's time at the confirm. A holder that has the post, the note and a purge applies the purge if its date is over 2 s after the note's.
A holder that lacks the note spares the post, so the order in which a returner copies the three cannot lose it. Whichever comes last brings the tombstone.
At first that was all. But a hidden purge whose device had stopped before its last sweep then made that, and deleted the post with the author's own tombstone. So a sweep that lists an exempt post now reads the notes too, and spares one that is over 2 s later than its beginning. Under a flag it waits for one whose note it does not find.

| Option | Verdict |
|---|---|
| Take a leap, as after a loss | A flag is common. Every other pending backdated post of the author would be held as `purge`, and her drafts would get new ids. |
| A leap that covers no date, only to raise later purges' epochs | It works once. A second flag could hide a purge of the raised epoch, from which nothing is exempt. |
| One dated note for each author | A returner with an old note and the purge may copy the post before the new note, and delete it. |
| The time in the post | Released modules refuse a new field. |
| **A dated note for each post** | Chosen. |

**What a tester then found,** on processes:

- The note was at first dated as the post went out. One that was confirmed offline, or waited for its gate, so outlived a purge that began in between, and that purge said `saved`. The time of the confirm is now kept with the task. `TestAPurgeTakesAPostThatWasConfirmedBeforeItAndGoesOutLater`
- A second device that had the same draft kept its own copy, without the mark, which is outside the sum. Its edit was then dropped, or lost the post. An edit now takes the mark of the network's version, and so does the receipt of a draft that has waited under the flag. `TestAConfirmedPostStaysExemptInTheEditsOfDevicesThatHadItsDraft`. By reading, a device that repeats the draft only after it is saved, and then edits it offline, still lacks the mark.

**Cost.** One more admission and write, of a record without text, for each post that is confirmed under a flag. It takes no slot. A purge with an `until` of the author's own that lies before the note leaves such a post to its sweep, and so does one within 3 s of the note.

**Left.** An app's peer can sign neither the mark nor the note (`TestKnownBugAHiddenPurgeDeletesAnAppsPostThatWasConfirmedUnderTheFlag`). A post that had partly gone out before it was held cannot be signed anew, since replicas keep the first of two with one sum. The sweep of a hidden purge that has yet to end still takes the post if that is an app's purge, or has an `until` of its own, since neither says when it began.

**Tests.** `TestAHiddenPurgeSparesAnImportThatWasConfirmedUnderTheFlag`, `TestHoldersApplyToAConfirmedPostALaterPurgeAndNoHiddenOne`, `TestAHiddenPurgeThatGoesOnSparesWhatWasConfirmedMeanwhile`, `TestAPurgeUnderAFlagDeletesAPostThatWasConfirmedUnderIt` and `TestANoteLimitsAnExemptionToThePurgesThatMayHaveComeFirst`. On 16 processes, the post outlived the return of the purge, and went with the next.

## A purge with an earlier until

**Open. Found by** a tester, once. A test now shows it on four seeds of four.

A backdated post is confirmed under a flag. Later an app purges with an `until` after the post's date and before the confirm, and its peer dies. The purge is `pending`, and the post stays public. It goes once that peer is back.

This is the fix's cost. A cutoff has its `until` and not the time at which it was signed, so holders cannot tell this purge from a hidden one. To apply it would lose confirmed posts again. The cure is a second, signed time in an app's purge, which we have not tried.

`TestKnownBugHoldersLeaveAConfirmedPostToTheSweepOfAPurgeWithAnEarlierUntil`

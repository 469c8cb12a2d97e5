# A wrong count, a stale button, a bare answer and a raw id

**Found by** testers, in a browser.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Leaving with one post and two follows said "3 posts", on the page and in the command. | A purge counted every tombstone. | It asks the publisher first whether the record is a list's. The outbox, a receipt or the listing has it. With a key of one's own, the listing keeps the two kinds apart. | `TestAPurgeCountsNoRecordOfAList`, and the step "leaving with follows" of `TestOnRealPeers` |
| After a follow on another device, the button said **Follow** for a minute. | Only a timeline read the list more often. | So does any page that has such a button. | `TestAnyListLearnsOfAnotherDevicesFollow` |
| `libary` or `#astro` got a bare "Nothing matches". | A rare word is corrected only by the posts that match the rest of a query. | If a lone word gets no suggestion, the page says that another word helps. | `TestALoneWordThatFindsNothingIsToldWhatHelps` |
| Another program's pending unfollow was listed by its id. | The page names a write by its labels. A delete of another device's record had none until it had found that again, though the change had just read it. | The change gives the publisher the record, as a purge does. | `TestAPendingUnfollowOfAnotherDevicesFollowHasItsLabels`, `TestAnotherProgramsPendingUnfollowIsNamed` |

**Cost.** A visible page with results has its peer read the list of follows every 10 s, and not every minute.

# A saved follow was lost to another device's earlier, pending unfollow

**Found by** a tester, from a lead in the same bug of edits.

**How it showed.** A phone unfollowed a key and lost its link. Fifteen seconds later a laptop followed that key, and got `saved`. When the phone came back, the key left the list. A published mute went the same way.

**Cause.** A change dropped the keys that the set already had. So the only record was the one that the phone's tombstone named. In an observed-remove set an addition wins only because it is a record that the remover has not seen.

**Fix.** A change can *renew* keys: it posts them anyway, and once those posts are saved it deletes the records that they replace, [though no longer packs](renewed-pack-lets-unmuted-key-return.md). It replaces only records of its first read, so two devices never delete each other's. A follow renews its key, and the JavaScript module all that it is given. A publishing renews the keys that have been muted since the peer last posted them, which the book of mutes now keeps.

| Not chosen | Why |
|---|---|
| Reply `unchanged` | The later request would still lose. |
| Renew every key at each publishing | 4,096 keys would take 256 slots each time, and a repeat after the rate would start over for ever. |
| Skip the post if this device has just made one | Another device may have seen that one, and have its delete pending. Only a record that is still pending here stands in, and then the reply is `pending`. |
| Pack renewed keys as they come | Overlapping packs would pile up, and push keys beyond what a reader takes. A key whose pack stays gets an entry. |
| Delete a pack's entry whenever its key has another record | That record may be the older one, with a delete pending. Only the change that renews the key may do it. |
| Delete the old record at once | A cancel of the pending new one would take the key off. |

**Cost.** A repeated follow takes a slot and can be `pending`, so ask `/v1/pending` to learn when one is saved. If it is pending, the old record stays until the key is next renewed or removed. A busy peer's search can show the old record's delete before the new record, so for up to 10 s another peer may miss a renewed key.

**Left,** and [since fixed](unfollow-loses-to-earlier-follow.md) but for apps. The other way round: a saved unfollow loses to an earlier follow that is pending elsewhere, as the manual says. To win, it would have to leave a public record of whom it removed, and to compare devices' dates. `TestKnownBugAnUnfollowLosesToAnEarlierPendingFollow` shows it. A pending withdrawal also still ends later publishings.

**Tests.** `TestALaterAdditionOutlivesAnotherDevicesPendingRemoval`, `TestAPublishingRenewsOnlyWhatHasBeenMutedSinceTheLast`, `keyset/renewal_test.go`, and in `js/mutes.test.mjs` "a listed key is posted anew".

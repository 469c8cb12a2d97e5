# Under a loss, an unfollow was `saved` though the follow could return

**Found by** a tester, by reading. It was then shown in virtual time, with holders that report a gap, and not on processes.

**How it showed.** While a list's shard had a `lost` gap, the unfollow of a key that the list lacked was refused. But a follow and then an unfollow were both `saved`, and deleted only the new record. The publishing of an unmute was `saved` in any case, and noted its key as taken off, so no later one would remove a record that came back.

**Cause.** The check took a key that the list shows to have no other record. Renewals and crossing additions give a key several, and any of them may be among the lost.

**Fix.** Under such a gap, a change that removes keys makes all of its writes and then fails as unavailable. Its unmutes stay to be published. The JavaScript module already refused, since the list's pages are `partial`.

| Not chosen | Why |
|---|---|
| Refuse before any write | The member could take nobody off the list until an operator accepts the loss. |
| Remember the key, and delete what returns | Only this device would, and only while it runs. |

**Cost.** Every unfollow, and every publishing with an unmute, ends with an error until the holders return or the loss is accepted.

**Test.** `TestNoRemovalIsCalledSavedUnderALoss`.

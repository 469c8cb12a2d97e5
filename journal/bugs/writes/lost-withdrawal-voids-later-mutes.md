# A lost withdrawal that came back voided the mutes that were published since

**Open.** **Found by** a tester. The sixth release has it too.

**How it shows.** A list of mutes is withdrawn, and the author's shard is then lost and the loss accepted. Another device publishes a key, which is `saved`. When the holders return, that record is void, and the next change deletes it.

**Cause,** by reading. `keyset.Change.Next` takes its epoch from a read that names a gap, and so signs in epoch 0. `nextOfWithdrawal` and the module do the same.

**A fix to try.** Under a gap, derive the epoch from the gap's date, as `LeapID` does for purges.

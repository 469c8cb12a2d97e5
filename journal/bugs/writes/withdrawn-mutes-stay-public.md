# Mutes stayed public after a saved withdrawal

**Found by** an independent, model-run test of the clients.

**How it showed.** A member with 400 mutes stopped `mute-list publish` with Ctrl-C, and withdrew the list. That said "saved: your public list has 0 keys", while about 200 were public.

**Cause.** The abandoned request went on posting parts after the withdrawal had listed them. Two publishes at once posted every key twice. A repeated withdrawal also said `saved` while its deletes were pending, and one read no more than 600 parts.

**Fix.** A change has an id, and the peer lets only a key's latest write. Each write, and the beginning of a change, takes the list's turn, so a change finds all that earlier ones will ever write. An app's change runs in the app's process, so its writes carry the id.

**Not chosen.** Cancelling the earlier request's context, which cannot reach an app or a command that waits. Asking before each write whether the change still stands, which leaves one write in flight.

**Cost.** Two routes and a field. A change may wait 2 s for the last write of the one before.

**Two devices** do not share the turn, and 144 of 160 keys stayed public in a test. Now each reads the list again after its writes, so one of the two sees the other.
A withdrawal goes on until it finds nothing new. A publishing that misses keys stops, and deletes its own parts if no others are left. It asks the author's shard for a part of its own that a search lacks, since a search need not show a new post yet.
That costs each change one more read of the list.

**What is left.** A withdrawal cannot see parts that are pending on another device.

**Test.** `TestAWithdrawalOnAnotherDeviceEndsAPublishingThatItHasSeen`, `TestALaterChangeOfAListStopsTheEarlier` and `TestAWithdrawalIsPendingWhileItsDeletesAre`.

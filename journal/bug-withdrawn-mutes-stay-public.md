# Mutes stayed public after a saved withdrawal

**Found by** an independent, model-run test of the clients.

**How it showed.** A member with 400 mutes stopped `mute-list publish` with Ctrl-C, and withdrew the list. That said "saved: your public list has 0 keys", while about 200 were public.

**Cause.** The abandoned request went on posting parts after the withdrawal had listed them. Two publishes at once posted every key twice. A repeated withdrawal also said `saved` while its deletes were pending, and one read no more than 600 parts.

**Fix.** A change has an id, and the peer lets only a key's latest write. Each write, and the beginning of a change, takes the list's turn, so a change finds all that earlier ones will ever write. An app's change runs in the app's process, so its writes carry the id.

**Not chosen.** Cancelling the earlier request's context, which cannot reach an app or a command that waits. Asking before each write whether the change still stands, which leaves one write in flight.

**Cost.** Two routes and a field. A change may wait 2 s for the last write of the one before.

**What is left.** Devices do not share the turn. A change stops if it finds, after a wait, that keys have left the list. It does not notice another device's withdrawal in the seconds in which it is posting.

**Test.** `TestALaterChangeOfAListStopsTheEarlier` and `TestAWithdrawalIsPendingWhileItsDeletesAre`.

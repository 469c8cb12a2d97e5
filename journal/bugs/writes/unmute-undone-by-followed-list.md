# An unmute was undone by a list that already had the key

**Found by** an independent, model-run test of the clients.

**How it showed.** A member unmuted a key that her warden had listed. One search showed its posts, and every later one hid them.

**Cause.** An unmute was noted only if the peer's copy of a list had the key, and an idle peer's copy is old. Unfollowing the last list also erased the notes.

**Fix.** Every unmute is noted, until the key is muted again.

**Cost.** 32 bytes for each, which stay on the disk until the identity is removed.

**Test.** `TestAnUnmuteOverrulesAListThatIsReadLater`.

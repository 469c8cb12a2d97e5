# An old unmute took a key off the list again

**Found by** an independent, model-run test of the fixes.

**How it showed.** A laptop unmuted a key and published. A phone later listed that key. The next publishing on the laptop took it off.

**Cause.** Every change took in all the unmutes that the peer remembers.

**Fix.** The peer notes the unmutes of a change that is answered `saved`, and leaves them out of later ones.

That missed a change that was answered `pending`, and one that an app carried out itself. Now a change counts once all of its writes are in the outbox, and the cancel of a delete brings the unmutes back.
An app ends by asking the peer to carry its change out, which succeeds only if nothing is left to write.

**Not chosen.** Letting an unmute take a key only from parts that are older than it. Any publishing can move a key to a new part.

**What is left.** A key that is still muted on one device is listed again when that publishes.

**Test.** `TestAnUnmuteIsPublishedOnce`. `TestAnAppsUnmuteIsPublishedOnce` and `TestAnUnmuteWhoseWritesWereCancelledIsPublishedAgain`.

# An old unmute took a key off the list again

**Found by** an independent, model-run test of the fixes.

**How it showed.** A laptop unmuted a key and published. A phone later listed that key. The next publishing on the laptop took it off.

**Cause.** Every change took in all the unmutes that the peer remembers.

**Fix.** The peer notes the unmutes of a change that is answered `saved`, and leaves them out of later ones.

**What is left.** It does not learn of a change that is saved after its reply, or that an app carries out itself. A key that is still muted on one device is listed again when that publishes.

**Test.** `TestAnUnmuteIsPublishedOnce`. `TestKnownBugAnAppsOldUnmuteTakesAKeyOffItsListAgain` shows what is left.

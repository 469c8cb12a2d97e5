Replaced by [sets of keys](../decisions/sets-of-keys.md), which have no copies and no notes.

# Mutes became public after an app's withdrawal, if they were pending on another peer

**Found by** [the same fix for a peer's own identities](withdrawal-misses-pending-parts.md), which left it.

**How it showed.** An app's list was pending on a peer that went offline. Through another peer the app withdrew the list, and was told `saved`. The first came back and published the keys.

**Cause.** Only a peer that had the secret left a withdrawal's note, or looked for one.

**Fix.** The change that an app begins names the note, and the app signs it as it would a delete. Every peer looks for notes of a key that may write elsewhere. An app's publishing is given the time of the last one.

**Cost.** Two added fields of a change. An app's withdrawal takes one more write, and ends with a 503 if that fails. Its publishing takes one more read.

**What is left.** An app that makes its changes by the routes, without `WithSigner`, must delete `note` itself. An app reads the note only as it begins, so by reading, two of its unmutes that both cross a withdrawal can keep the batch's other keys listed until its next publishing.

**Test.** `TestAnAppsWithdrawalHoldsOnlyThePartsThatWerePendingBeforeIt`.

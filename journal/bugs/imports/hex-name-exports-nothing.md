# An identity named with 64 hex digits exported nothing

**Found by** an independent, model-run test of the clients.

**How it showed.** An app named its identities by a SHA-256. Their posts were saved, but `export` and `from:me` found none.

**Cause.** Writes tried `as` as a name first, and reads as a key first.

**Fix.** Reads try the name first too. Mutes that were stored under such a name move to the identity's key when the peer starts.

**Test.** `TestANameThatLooksLikeAKeyNamesItsIdentity`.

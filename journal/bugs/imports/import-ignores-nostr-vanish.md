# Nostr notes were imported despite a request to vanish

Found by an independent, model-run test of the clients.

**Cause.** Only kind 5 was known as a deletion, and only as a bare event.

**Fix.** A request to vanish from all relays (kind 62) withdraws its key's notes up to its time. Events are also read from a relay's `["EVENT", ...]`, which `--skip-bad` used to skip with the deletion in it.

**Test.** `TestOnlyItsAuthorWithdrawsANostrNote`.

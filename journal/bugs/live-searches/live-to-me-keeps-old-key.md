# A stream of `to:me` kept the key that it had opened with

**Found by** an independent, model-run test of the clients.

**How it showed.** An app opened `to:me` on a new peer. The member's first post made `default`, three people mentioned them, and the stream said nothing.

**Cause.** A stream planned anew only if its lists of authors could change.

**Fix.** `to:me` counts as something that can change. The plan keeps each former key while a post that matched only under it is shown, and looks for the deletes of those.

**Also.** On a closed peer `Watch` ended with no error, and `Export` asked again for a minute. Every read now ends at once with `ErrUnavailable`.

**Cost.** One more read a turn while a former identity's mentions are shown.

**Test.** `TestAStreamOfMentionsFollowsTheIdentity` and `TestAStoppedPeerSaysSoToStreamsAndExports`.

# `mute-list withdraw --as KEY` said `pending`, and was never made

**Found by** a tester.

**How it showed.** With a key whose secret is not on the peer, `publish` and `withdraw` printed "pending" and exited 0. Nothing was pending, and the list stayed as it was.

**Cause.** For such a key the peer returns the writes that an app must sign, with the state `pending`. The command ignored them.

**Fix.** The command refuses a key that it cannot sign for, and names `--key`. It does so before it begins the change, which would stop the app's own.

**Cost.** One more local request, if `--as` is a key.

**Test.** `TestAListOfMutesIsNotChangedAsAKeyWhoseSecretIsElsewhere`.

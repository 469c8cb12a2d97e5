# A cancelled profile write with a key of one's own was made all the same

**Found by** an independent, model-run test of the clients.

**How it showed.** Offline, `profile --remove --key` waited for its reply while its write was cancelled. The command signed and sent it again. `leave` did the same for any identity, and then erased the secret.

**Cause.** Both took every conflict for one that passes, and a cancel is a conflict too.

**Fix.** An overtaken profile has an error of its own, and only that is repeated. Over HTTP its code is still `conflict`, which apps test for, with `overtaken` beside it. `leave` stops at a cancelled removal.

**Test.** `TestAnAppDoesNotSendACancelledProfileAgain` and `TestLeavingKeepsTheSecretIfTheProfilesRemovalIsCancelled`.

# A cancel in a restored folder left the post public

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A post was pending in a backup, and the original then saved it. The restored peer, offline, answered its cancel with `cancelled`.

**Cause.** The cancel trusted the task's note that it had not been sent, which a copy cannot know.

**Fix.** Until a whole answer has shown that the network lacks a copy's write, a cancel deletes a post, and gives a 503 for what it cannot take back.

**Cost.** A restored peer cannot cancel a delete, a profile or an app's post while it is offline. They stay held.

**Test.** `TestACopyCallsNoWriteCancelledThatItsOriginalMayHaveMade`. `TestACopyCancelsWhatTheNetworkLacks` guards the other side.

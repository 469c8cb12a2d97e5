# The upgrade dropped a pending rename

**Found by** the project's own documents and an earlier model-run check.

**How it showed.** A laptop that was upgraded first saved the old profile anew, and a rename that was pending on the phone lost to it.

**Cause.** The copy, which only adds the display name to the index, took its version from the clock like a change by the member.

**Fix.** It takes the old version plus one, so every real change is later. It also waits for the device's own unsent changes.

**Test.** `TestSavingAnOldProfileAnewDoesNotDropAPendingRename`.

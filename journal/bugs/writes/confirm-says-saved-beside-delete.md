# A confirmed edit was called `saved` though a delete had stopped it

**Found by** a model-run review, by reading. A test in virtual time then showed it. It was not run on processes.

**How it showed.** With no network, a held edit was confirmed, and its post deleted while the confirm waited for the disk. The confirm answered `saved`.

**Cause.** A confirm signs the edit anew, and waits for the new task. It took "no such task is running" for success, but a delete, a cancel or a purge ends one too.

**Fix.** It answers `saved` only if the receipt has that version or a later one. Otherwise the edit is `pending` if the outbox has its text, and else the reply is a 409.
Dating an edit anew for a confirm, a repeat or a wrong clock is now one step, `signedAs`. The map that carried a confirm's moment to the next job is gone, since the task holds that.

**Test.** `TestAConfirmThatRacesADeleteIsNotCalledSaved`.

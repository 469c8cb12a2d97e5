# A deleted or edited post's text stayed on the device that had made it

**Found by** a tester, who looked for the texts in every peer's files.

**How it showed.** A phone posted, and a laptop deleted, edited or purged the post. The members erased the text. The phone kept it for good, though it was online.

**Cause.** A receipt holds its whole post, and only a write on the same peer replaced it. The recheck did learn of the later version, and just ended.

**Fix.** A recheck that finds its post superseded reads the author's shard. A finished delete or a purge leaves a bare receipt. While the delete is unfinished, or a term still has the post, the looks go on, since the receipt is what leads to the terms. A later edit is adopted, which gives it a receipt and rechecks of its own.

**Rejected.**

| Option | Why not |
|---|---|
| Only put the later text in the receipt | With no recheck, that text would stay in its turn. |
| Adopt deletes too | After a purge, each other device would repeat every delete. |

**Cost.** One read for each such post, and one write without a slot for each edit.

**What is left.** The text stays until the device's next recheck, which can take three times the post's age (`TestKnownBugADeviceKeepsATextThatWasDeletedElsewhereUntilItsRecheck`). A gateway's rechecks end after a day, so it keeps an app's post that is deleted elsewhere later. A profile stays in its check until the next look.

**Test.** `TestADeviceErasesWhatAnotherHasDeletedOrEditedAtItsNextRecheck`.

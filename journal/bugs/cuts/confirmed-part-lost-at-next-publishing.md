# Keys that were confirmed after a withdrawal left the list at the next publishing

**Found by** an independent test on real processes.

**How it showed.** A phone's parts were held for a laptop's withdrawal. Their member confirmed them, and they were saved. The laptop then added a key, which deleted them.

**Cause.** [A publishing finishes the last withdrawal](../../replaced/pending-withdrawal-crosses-later-publishing.md), and a confirmed part keeps its earlier date.

**Fix.** Before such a part goes out, its device leaves a note that names its batch and that withdrawal. A later withdrawal still takes it.

**Cost.** One more write for each such part.

**What is left.** By reading, an app's confirmed part still goes, since no peer can sign its note.

**Test.** `TestKeysThatWereConfirmedAfterAWithdrawalStayOnTheList`.

# Deleted text stayed in a quiet peer's file

**Found by** a model's reading of the project's own documents.

**How it showed.** A store that wrote nothing after a delete kept the text in its log until it was closed.

**Cause.** Only a commit started a scrub.

**Fix.** A commit that leaves a scrub due sets an alarm, which makes an empty commit after a quiet minute. If a read is open then, that sets the alarm again.

**Cost.** One commit after the last delete.

**Test.** `TestDeletedTextLeavesAStoreThatWritesNothingMore`.

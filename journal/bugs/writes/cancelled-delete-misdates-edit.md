# A cancelled delete gave its post's edits back damaged

**Found by** two testers, by reading and in a recorded run.

**How it showed.** An offline phone edited a post, deleted it, and cancelled the delete. With a slow clock the edit then lost to an earlier one, and with a fast clock it was held for good. With two edits and a right clock, the first was held for a question, and a confirm brought the old text back.

**Cause.** A tombstone took the place of one pending task of its post, and kept some of that task's fields. The cancel built a new task from those. Edits had added fields that nobody copied: the base, and that the date is a guess. The moment of the request was in memory only. And a post can now have several tasks.

**Fix.** The tombstone's task holds all of them whole, and a cancel puts them back as they were. The moment is part of the task, with a mark of the run in which it was read. A tombstone that an earlier release stored gets such a task from the old fields, and an edit in it counts as a guess.

**Of the same kind.** An edit that was made from a fast clock's pending edit kept that date if the first was cancelled. Its true date had to follow its base, and the walk back along the bases ended at the missing job. No replica takes a version that is dated ahead, so a base that lay ahead at the time of the edit is now passed over, unless it has gone out since.

**Not chosen.** Leaving the edits in the outbox beside the delete. They would publish a text that its author has asked to delete, or need a rule of their own for waiting.

**Cost.** Until it is saved, a delete's task has the pending texts twice.

**Tests.** `TestAnOfflineEditGetsItsTrueDateThoughADeleteWasCancelled`, `TestACancelledDeleteGivesEveryEditBack` and `TestACancelledEditLeavesItsFastDateToNoOther`.

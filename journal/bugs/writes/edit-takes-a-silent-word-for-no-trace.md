# Under a flag, an edit brought back a deleted post while its old word did not answer

**Found by** a tester, who was trying to break [the fix for lost rewordings](edit-misses-a-lost-rewording.md).

**How it showed.** The phone deleted a post, and its author's shard was lost. The laptop edited it while the holders of its old word napped for 10 s. The edit was saved, and whole answers showed its text for good.

**Cause.** `traceOf` gave nothing both where the words have no trace and where they do not answer. A delete's look for an unknown edit had the same fault.

**Fix.** It says which, and the edit or delete tries again. A word that answers with a gap of its own is not waited for: in a small network all have one, and no edit could be saved for a day.

**Cost.** Under a flag or a loss, an edit or delete waits for a silent old word before it goes out, and not only before it is `saved`.

**Test.** `TestAnEditUnderAFlagWaitsForItsOldWordToAnswer`. The tester's script passes too. None shows the delete's case.

# Under a flag, a delete was saved and left an edit public

**Found by** our own reading, as [strays](../../decisions/strays.md) were built.

**How it showed.** An edit was saved on three holders of its author's shard, which then died. The others still had the first version. Another device's delete was `saved` under the flag, and whole answers showed the edit under its new word.

**Cause.** A delete asked its post's words for a later version only if the flagged shard lacked the post. One that had some version did not say that it was flagged.

**Fix.** It says so now. The delete then reads one word, and if that has the trace of an edit which it does not know, waits for the ring's answer.

**A failed attempt.** At first it also waited for a word that could not tell. In a small network one flag covers every range, so a purge then deleted nothing (`TestAPurgeInLineDeletesWhatShowsThoughTheFirstCannotEnd`).

**Cost.** One more read for each delete under a flag.

**What is left.** The edit is still missed if the old words lack its trace too, or do not answer just then (`TestKnownBugADeleteMissesAnEditThatItsShardAndTheOldWordHaveLost`). So it is under a loss in a child of the author's shard, which still has an older version. Telling that would cost every delete in such a shard a read.

**Test.** `TestADeleteUnderAFlagFindsAnEditThatOnlyTheLostHoldersHad`.

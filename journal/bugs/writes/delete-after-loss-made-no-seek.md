# A delete after a loss answered `pending` and made no search round the ring

**Not shown to be a bug.** A tester saw it once in virtual time, at a fresh gateway after the accepted loss of the author's shard, and noted that the job had not heard of the loss.

**What was tried.** 20 replayed runs of 16 members that lose 7: the delete alone, after an edit and after a purge, with the post's first gateway running or killed. A minute later the post never showed, and nothing was pending.

**What looks like it.** One run answered `pending` and made no search. Its first two rounds of admission were undecided, so it had heard of no loss when its caller's wait ended. In the third the replicas named the loss and showed the post, so no search was needed. That happened only while the post's first gateway was running, whose recheck puts a lost post back. With that gateway killed, a delete that came first always searched.

**Left.** The tester's own seed was not known, and this was not tried on processes.

# An edit that had waited never went out while its author's shard was flagged

**Found by** a tester, by reading. [Asking about guesses](../clocks/restart-hides-a-wrong-date.md) had widened it to any edit that has waited 2 s.

**How it showed.** A laptop edited a post offline, and the holders of its author's shard died. Back online, the edit stayed pending for `network`, with no hold that a member could answer.

**Cause.** Such an edit first reads its author's shard for a rival. An answer that was flagged and lacked the post was taken for no answer, and the read was repeated for as long as the flag stood.

**Fix.** The read tells the two apart. If the shard has answered, lacks the post and may have lost it, a term of the version that was edited is asked in its place. A rival there holds the edit as usual.

**What is left.** A retraction there shows a later edit without its text, so the edit waits for the flag's end. If the terms have lost the rival too, or the loss is accepted, the later date wins with no question.

**Test.** `TestAnEditThatHasWaitedIsSavedThoughItsFlaggedShardLacksThePost`.

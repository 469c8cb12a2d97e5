# A starved stream was silent without saying `unavailable`

**Found by** an independent, model-run test, which once saw 56 s of silence on a starved machine. That run was not repeated.

**How it showed.** With reads of 5 s each, a catch-up of 300 posts said nothing for over a minute.

**Cause.** A stream spoke only between turns, and counted failures by turns. One turn can read dozens of short pages, or fail four in 29 s, and it took two failed turns.

**Fix.** It also falters once it has been reading for 12 s without catching up, which is when posts are due. It says so before its next read, in the middle of a turn.

**What is left.** One read can take 13 s. A stream of over 60 shards takes long by design, and still goes by its failures.

**Test.** `TestAStreamWhoseReadsDragOnSaysSoBeforeTheyEnd`.

# A guarded post is answered after 27 s

**Found by** an independent test of 38be699d, on real processes.

**How it showed.** With three of five replicas paused, a post with `unless_deleted` gets its 503 after 27.2 s. 4fead28f takes 1.3 s.

**Cause.** Since 4125b98d `stride.after` takes any one responder for the sign of a thin link, so the read is tried four times, each with more time.

**Fix.** None yet, and no test shows it.

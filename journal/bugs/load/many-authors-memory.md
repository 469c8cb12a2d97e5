# Searches among many authors killed a peer for want of memory

Found by an earlier model-run check.

**How it showed.** Hundreds of searches and streams, each among 1,000 authors, took a peer past a heap of 2 GB. A flagged page of one such search held a single post, though most shards had answered.

**Cause.** Each search had a goroutine for every author from its start, and 64 reads of shards under way, while the peer counted it as one read. The thin page was cut at its shallowest part.

**Fix.** A part of a union has a goroutine only while it is being asked. All of a peer's searches and streams together read at most 1,024 authors' shards at once, and a part whose
time has run out starts no read. [A page that vouches for nothing](../searches/flagged-cursor-skips.md) gives all that arrived.

**Cost.** Beyond sixteen such searches at once they wait for each other, and may be flagged. [A later fix](many-authors-answer-late.md) made that four.

**Test.** `TestAUnionsWaitingPartsTakeNoGoroutines`.

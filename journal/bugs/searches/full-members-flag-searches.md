# Two full members of five flagged searches

**Found by** an independent test, on real processes. 4fead28f has it too.

**How it showed.** With two of five members at `--max-disk`, about one search in twenty was `partial`, after 2 to 4 ms. With those two killed, none was.

**Cause.** Their flagged pages made a quorum. The third sure page then had only two and a half typical round trips, which on a quick link is less than a peer's own hiccups.

**Fix.** That wait is 150 ms at least, the floor of the reader's other hedges. The test's script then flagged 0 searches of 195, against 5 of 222 without.

**Cost.** Where one or two holders doubt and too many others are silent, each shard's flagged page can come up to 150 ms later.

**Test.** The last transcript in `internal/search/testdata/reads/patience.txt`.

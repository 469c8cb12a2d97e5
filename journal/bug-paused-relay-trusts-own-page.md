# A relay whose machine was paused gave its own member a stale page

**Found by** an independent, model-run test of hot terms.

**How it showed.** Relays of a hot tag were paused for 15 s with both clocks stopped. In their first half second awake, their own searches were whole and lacked about 50 due posts.

**Cause.** A page of new posts proves itself unless its relay says that [the reader's time lags](bug-lagging-reader-silent-gap.md). A reader can be its own relay, and then nobody checks.

**Fix.** A reader's own page never proves itself, and no page does once any peer has said that the time lags.

**Cost.** A reader that draws itself as a relay waits for another.

**Left.** If the first to answer was paused along with the reader, their clocks agree and its page is still taken. That is read from the code.

**Test.** Two reads in `internal/search/testdata/reads/relays.txt`.

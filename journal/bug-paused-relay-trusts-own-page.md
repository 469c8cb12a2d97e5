# A relay whose machine was paused gave its own member a stale page

**Found by** an independent, model-run test of hot terms.

**How it showed.** Relays of a hot tag were paused for 15 s with both clocks stopped. In their first half second awake, their own searches were whole and lacked about 50 due posts.

**Cause.** A page of new posts proves itself unless its relay says that [the reader's time lags](bug-lagging-reader-silent-gap.md). A reader can be its own relay, and then nobody checks.

**Fix.** A reader's own page never proves itself, and no page does once any peer has said that the time lags.

**Cost.** A reader that draws itself as a relay waits for another.

**A relay that was paused with its reader.** Their clocks agree, so its page was still taken. That was read from the code, and a test then showed it in every run.
Now a third peer must agree with the reader's time: a contact, whose reply already carries its clock, or a second relay. A veto by contacts was rejected, since a member that routes by its own table asks none.
Such a member now waits for a second relay, and asks three more for references meanwhile.

**Left.** Three peers that were paused together still agree. More witnesses only move that bound, since a stopped clock cannot be noticed from within.

**Tests.** Three reads in `internal/search/testdata/reads/relays.txt`, `TestARelayThatWasPausedWithItsReaderPassesOffNoStalePage` and `TestKnownBugTwoRelaysThatWerePausedWithTheirReaderGiveAStalePage`.

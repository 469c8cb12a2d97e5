# A relay whose machine was paused gave its own member a stale page

**Found by** an independent, model-run test of hot terms.

**How it showed.** Relays of a hot tag were paused for 15 s with both clocks stopped. In their first half second awake, their own searches were whole and lacked about 50 due posts.

**Cause.** A page of new posts proves itself unless its relay says that [the reader's time lags](../clocks/lagging-reader-silent-gap.md). A reader can be its own relay, and then nobody checks.

**Fix.** A reader's own page never proves itself, and no page does once any peer has said that the time lags.

**Cost.** A reader that draws itself as a relay waits for another.

**A relay that was paused with its reader.** Their clocks agree, so its page was still taken. That was read from the code, and a test then showed it in every run.
Now a third peer must agree with the reader's time: a contact, whose reply already carries its clock, or a second relay. A veto by contacts alone was rejected, since a member that routes by its own table asks none.
Such a member now waits for a second relay, and asks three more for references meanwhile.

**Two such relays** still agreed with their reader, though every contact had a later clock. So contacts now have a say as well. While more of them are over 3 s ahead than agree, no page proves itself, and the reader asks a quorum of relays. If three are ahead, whatever relays say is flagged.
One contact must be enough for the first, since relays on the reader's own machine answer before a second contact. Two must not be enough for the second, or two liars could flag a hot tag. A contact whose own clock is fast costs a wait for the next contact.

Demanding a second clock from another subnet was not built. On public addresses only one peer of a subnet stores, so two relays already differ in that.

**Left.** A reader that hears no contact which stayed awake. A stopped clock cannot be noticed from within, and asking the home at each search would melt it.
[Signed pages](../../decisions/signed-pages.md) do not help. Their votes say when the lists were complete, and the reader has only the stopped clocks to compare that with. It receives the very bytes that it would have received just before the pause.
Waiting for one more clock would slow every hot search, and only raise the number of peers that must be paused together. So the promises assume that this does not happen.

**Tests.** Five reads in `internal/search/testdata/reads/relays.txt`, `TestARelayThatWasPausedWithItsReaderPassesOffNoStalePage`, `TestNoNumberOfPausedRelaysOutweighsContactsThatWereAwake` and `TestKnownBugRelaysAndContactsThatWerePausedWithTheirReaderGiveAStalePage`.

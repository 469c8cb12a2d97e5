# The page showed a former or removed name beside posts

Fixed. **Found by** an independent, model-run test of the clients.

**How it showed.** 15 s after a saved rename and a saved removal, a new search showed both old names. With Live on they were still there after 90 s.

**Cause.** A name was kept for 60 s, and a label was looked up only once, when it first came into view. [The command had the same fault](../live-searches/follow-keeps-old-name.md).

**Fix.** A key may be looked up again after 8 s. A label asks whenever it comes into view, and with Live on for as long as it is there.
A new label shows no name that was asked for more than 10 s ago, so a slow or failed lookup leaves the fingerprint alone.

**Not chosen.** Renewing names with the list's own 10 s refresh. That pauses while posts come too fast, and a name read just after one refresh is still too young at the next, which makes 20 s.

**Cost.** With Live on, one lookup in about 9 s for each author on the screen, two at a time, and none from a hidden tab.

**Left.** A name that is already drawn stays until a lookup is answered, also after Back. With Live off, what stays on the screen is not asked for again, as with the posts themselves.

**Tests.** `TestALiveListFollowsARenameAndARemoval` and `TestANewSearchShowsNoNameThatMayBeOutOfDate`.

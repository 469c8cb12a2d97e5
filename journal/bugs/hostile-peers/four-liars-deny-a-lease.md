# Four liars deny the honest holders their leases

**Found by** asking what four liars could already do to a holder that has no [countersignature](../../decisions/countersignatures.md), and then by a test in virtual time.

**How it showed.** Four holders deny a word's hand-overs, and ignore the polls of the other three. Ten seconds later every answer lacked the posts behind those hand-overs, with no flag, though all three honest holders answered in time.

**Cause.** A holder without a lease flags its page. The reader took such a page's posts and marks, but looked for hand-overs only on the pages that made its quorum.

**Fix.** Any page that was heard can show a hand-over. Only those of the quorum can deny one.

**Left.** For 2 s after its lease has lapsed a holder sends no page, so that readers wait for the renewal. Four liars hide any post in that time (`TestKnownBugFourLiarsHideAPostWhileLeasesLapse`).

**Test.** `TestFourLiarsWhoDenyALeaseHideNoHandover`.

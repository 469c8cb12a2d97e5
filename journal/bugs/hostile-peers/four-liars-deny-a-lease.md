# Four liars deny the honest holders their leases

**Found by** asking what four liars could already do to a holder that has no [countersignature](../../decisions/countersignatures.md), and then by a test in virtual time.

**How it showed.** Four holders deny a word's hand-overs, and ignore the polls of the other three. Ten seconds later every answer lacked the posts behind those hand-overs, with no flag, though all three honest holders answered in time.

**Cause.** A holder without a lease flags its page. The reader took such a page's posts and marks, but looked for hand-overs only on the pages that made its quorum.

**Fix.** Any page that was heard can show a hand-over. Only those of the quorum can deny one.

**The same mistake elsewhere.** The test of that fix still failed for about a second, and then for any post, handed over or not. For 2 s after its lease has lapsed a holder declines, so that readers wait for the renewal and get no flag.
But a reader that had four pages did not wait. Liars could renew a lease and withhold it in turns, and hide posts or show deleted ones for a fifth of the time.

| Option | Verdict, by reasoning |
|---|---|
| Such a holder always sends a flagged page | Three of those end a read with a flag, where a renewal is mostly near. And a lease often lapses because its holder is overloaded. |
| The reader flags four pages beside a refusal | One liar could flag every read that has two late holders. |
| **The holder says why it declines, and a reader that would go by four pages insists** | Built. It costs those reads a round trip, while they mostly wait for another holder anyway. |

A hot page of four votes had the same gap, since the holders that its reader checks with declined too. That check now always insists.

**Cost** of insisting: none shows in `tail-rare` on three new seeds (7104 to 7106). Pooled, 0.39% of searches took over 360 ms before and 0.34% after, and 0.21 and 0.15% were flagged. The worst seed went from 0.29 to 0.39% over 360 ms.
It was not measured under overload, where more leases lapse.

**Not examined.** Live searches and outlines beside such liars.

**Tests.** `TestFourLiarsWhoDenyALeaseHideNoHandover`, `TestFourLiarsHideNoPostWhileLeasesLapse`, `TestFourHoldersAndARelayHideNoHotPostWhileLeasesLapse` and the transcript `lapsing`.

# Pages of people imply their marks

**The problem.** A search for two names reads the list of one, where nearly every profile fails to match. A page marked each of those, in up to 16 kB from each of seven holders.
Such pages [outgrew their letters](../measurements/causes-of-the-tail.md#people), needed a second request, and made their holders refuse others.

**What marks are for.** A person who has renamed stays in the old name's list, as a profile that no longer matches. Its mark makes the reader doubt a liar's older version, and fetch the proof.

| Option | Verdict |
|---|---|
| Mark only the profiles that once matched | A holder does not keep the versions that were replaced. |
| A filter in place of the marks | It grows with the list too, and each false hit costs a round trip. |
| **After 16, a page counts as marking every match that it does not list,** as a page of posts does | Taken. Marks in ranges that were handed over stay, since a home lacks those people anyway. |

**The trap.** For posts, a mark was implied only for the very record that some page had brought. A reader may show a later version of a profile than any page has, because it has seen that elsewhere.
With the holders' change alone, liars' version 1 became the reader's version 2, escaped the mark, and showed under a name that version 3 had given up.
So an implied mark now goes by the key: a page spares a person by listing any version of theirs. `TestUnmarkedPagesOfPeopleBringBackNoOldName` fails without that.

**The gain.** One run each, in virtual time, of 2,946 searches. With so few peers the network is strained, so the waits are only for comparison.

    murmur-lab tail --posts FILE --parts people --set peers=600 --set for=15s

| Pages | p50 / p99, ms | Over 400 ms | Of those, refused | Flagged | kB |
|---|--:|--:|--:|--:|--:|
| mark | 264 / 1,154 | 12.5% | 2.9% | 2.0% | 48.7 |
| **imply** | 237 / 725 | 8.5% | 0.6% | 0.85% | 47.1 |

**The cost.** A new profile that one holder has yet to copy now seems marked, which costs its readers a round trip for those seconds. Full pages had that cost already.

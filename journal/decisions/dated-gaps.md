# A range that may lack posts keeps a dated mark

**Problem.** A range that lost three replicas flagged every answer for a day, and then none. Both halves were wrong.
For the day, a page of posts from the last minute was flagged, though the lost replicas could never have held them. After it, a lost post was left out of whole answers for good.
The second was [known](../replaced/lost-post-flagged-for-a-day.md), with a proof that no rule is exact: survivors are in the same state whether or not the dead had saved anything. A first attempt had simply kept the doubt, and so held up writes for ever.

Reading the code for this change showed two more timers with the same effect. A roll call forgot a missing member after a day, and then succeeded without it. And the members that a split side gave up on were never counted at all.

**Options.**

| Option | Verdict |
|---|---|
| Keep the doubt until it is paid | Tried before. A re-formed set of a large network never saves again. By reading, a restarted holder never becomes steady under a doubt either, and the owed sets grow until the history is dropped. |
| Date the doubt, and still end it after a day | Fewer flags, and the same silent loss. |
| A lower date as well | None is true: an import, or the delete of an old post, can be of any age. |
| Rosters that a whole district signs | They date gaps for free, but replace the core, and add 14% of processor time in simulation. |
| **Date the doubt, and let a mark that holds up nothing follow it** | Chosen. The day now ends only the waiting. |

So there are [three kinds of gap](../../docs/design/gaps.md). Everything inside a peer that waits for a whole answer, such as a purge's listing or a profile's edit, takes a loss for whole, as it did after the day. Only what users see is marked. For purges and deletes that was [wrong](strays.md).

**Where the date comes from.**

| Way | Verdict |
|---|---|
| The doubt's own date, less a day | Unsound. A set that comes back, saves and is lost again keeps its first date, and a re-formed set's rival can save long after it. |
| Each holder's own time, lowered on three fellows' word | Unsound: a holder that slept through such a return would pass its early date to the rest. |
| No date while another set may be saving | A voter that is pushed out keeps reporting "no date", so the range never gets one. |
| **The latest date in the renewing group, moved to the present while another set may be saving** | Chosen. It rides on the argument that carries debts, and "the present" is always true. |

The first three fell on paper. The fourth holds in the model, and its four mutants fail. A liar can move a date to the present, which is what every doubt was before.

**Who may set a mark.** A mark that lasts is worth far more to a liar than a day's flag.

- The last roll call counts only members that the caller knew, or that three others name. We first meant to mark each debt as first-hand or hearsay when it is taken on. That needs one more replicated list, and the roll call has the same facts.
- A holder takes a mark from three others. With two, 4% of ranges would be open to 5% of liars at any one time, against 0.4% (computed, for seven holders).
- Our first design let each holder give up by itself, and nothing more. But one renewal with an unbroken fellow ends a break, so the first to give up would have ended everyone's, and been left with the only mark. Hence the rule that an unshared mark vouches for nothing. The model's `UNSHARED_IS_DOUBT` shows the failure.
- The end of a mark is a state of its own. If no mark meant "found", three sleepers would end a true one.

**Accepting a loss.** A setting of the reader would need no trust at all. But every phone of a network would have to be told. So it is the storing peers' word, like a retirement, and travels with the mark.
It can end the day early only where the set saves writes already, so it never frees a large network's re-formed set.

**What failed.**

- Once roll calls remembered the missing for good, a break that was renewed each night would never have come to its day's end. Before, forgetting had ended it by accident. A later break now keeps the first one's day, and the rule that began the day anew at a heal went too.
- A lane in doubt saves nothing for longer than its home relies on a fold. Accepting a loss would have cut that short, so the lane now goes by the mark's date.

An independent, model-run test then found three wrong answers that the model had no room for:

- We had ordered marks by date alone. Stand-ins that gave up on all of a mark's holders made a later one, which replaced it, and was found when those returned. A mark now says since when it accounts for the missing, and one that does not cover another is added to it.
- A returner on a snapshot was passed over only while a holder remembered its stamp, so the evidence ran out and the mark did not. It now counts as missing for good.
- A union that was just full above a loss lost its flag and kept its floor, so it had no cursor either.

**What it removed.** A holder that returns after a day is now copied like any fellow, by the range that misses it. So these went: the visitor's right to the ranges that it once held, and each member's memory of those; the flag that one returner raised beside two lost holders; and the flags that a returner told to each term.

**What it did not remove.** We meant the mark to replace the flags of [restoring](restoring.md) too, with their alibis. It cannot. Those are for a side that has wrongly retired the rest, and the rest have lost nobody: all that they have is the returners' word.
Three members who really saved posts and then died, and three liars who say so and leave, look alike, since a stored post shows no admission. A lasting mark on that word would give any three members every range for good. Asking them for a post as proof buys nothing, as they can sign one.
For the same reason no flag can come before the first visit: until then the rest are in the state that three deaths leave. The way out is a post that carries its own admission. Any replica could then take it from any visitor, and restoring would go whole.
Those flags have since gone another way: replicas [copy what three returners show](copying-from-returners.md).

**Result.** A third of 90 peers were killed for good in a storm of seven minutes, in virtual time, with one seed (`murmur-lab run blackout-for-good --mode virtual --peers 90 --set data=5 --for 7m --load 0.5`).

| | Answers flagged, of 1,389 | Lacking a post | Search p50 | p99 |
|---|--:|--:|--:|--:|
| The commit before | 681 | 0 | 144 ms | 515 ms |
| With dated gaps | 551 | 0 | 153 ms | 662 ms |

No date helps in the first two minutes, or on a short page. We did not trace the longer waits.

**Cost.**

- The peer has about 800 more lines, where it was meant to shrink.
- Whatever flagged a range for a day with nothing lost now marks its older pages until someone accepts that: two deaths and a restart, three restored folders, the retirement of half. A network with no operator keeps such marks. Searches for common words and for two words mostly escape them, and rare words, people and profiles in that range do not.
- A page is whole again 100 to 120 s after its set closes. Most naps end sooner, so the dates hardly help a storm.
- While another set may be saving, the date costs one sync every 20 s.
- A search whose first term reaches into a loss also reads its second.

**Tests.** `TestAFullPageThatIsNewerThanAGapIsWhole`, `TestALossIsMarkedUntilAHolderReturns`, `TestANetworkIsUsableAfterALoss`, `TestTwoReplicasCannotGiveARangeALoss` and `internal/dht/lease/loss_test.go`.

# Two lying contacts could hide posts, or have a write saved on no true replica

Found by the project's own runs at [100,000 peers and more](../../measurements/scale.md).

**How it showed.** Two of a lookup's contacts named the same accomplices, and answered first. The reader waited 100 ms or so for a third contact, and then believed them. A writer asked only two.

**Cause.** Two contacts' word made a replica. Anyone can check a peer's place, but not that no other lies before it.

**First attempt.** A third contact was awaited only if a route's five spanned more than 9 mean gaps. That left accomplices who lie nearer, and true replicas that are late. It is gone.

**Fix.** A replica takes three contacts' word, with no time after which two will do. Every lookup asks at least three, and goes on until three agree or five have answered. A writer's second and third send only a hash.
Relays that contacts name count only once three have answered, and those that a third disputes only beside two other pages. In a network of under five, two contacts still do, since two may be all that are up.

That alone did not stop accomplices who are the fifth replica and the standbys. Honest contacts name those too, so they had three contacts' word at once, and made a bare quorum while the true replicas had one.
So nothing counts until three contacts agree on most of the five, and the time that the replicas are given begins anew when a route names three that have not been asked.

A query that is really hot had a hole of its own: other contacts advise relays too, so none disputes the liars, and two relays from each of them were a quorum. One relay must now be from a third contact or of the
reader's own choice, and it asks two from each of three contacts where it asked three from each of two. Relays of its own choice need no third contact, since the hottest terms' contacts leave most lookups unanswered.

**Cost.** A reader or writer that reaches only two contacts is flagged or pending. One run each of `murmur-lab run storm --mode virtual --peers 400 --for 40s --seed 7 --set data=10 --set warmup=30s`,
in which the second also has three contacts vouch for a gate's members:

| | Before | After |
|---|--:|--:|
| Bytes a post, all peers | 148 kB | 162 kB |
| Bytes a search | 21.8 kB | 23.4 kB |
| Search p50 / p99 | 176 / 369 ms | 181 / 366 ms |
| Flagged | 0.17% | 0.25% |
| Saved p50 / p95 | 581 / 4,127 ms | 610 / 4,767 ms |

It costs more where the network is already past its capacity. With `--peers 300 --load 10 --for 25s --seed 9 --set data=5 --set warmup=20s`, one run each, flagged answers went from 7.7% to 10.0%,
and the median time until a post is saved from 29 to 37 s. Both runs saved every post and had no silent gap.

**Tests.** `TestTwoQuickContactsCannotHidePostsBehindDistantAccomplices` and `…NearAccomplices`, `TestTwoContactsHideNoPostsWhileTheOthersAreLate`, `TestTwoContactsCannotHideAHotQuerysPostsBehindTheirRelays` and `TestTwoContactsCannotHaveAPostSavedOnNoReplica`.

**Three liars: no fix.** Whoever hears only them sees what it would see if they were honest and the other two contacts had crashed, and in a network of five there is nobody else to ask. A larger one could wait for a fourth, which four would defeat.
Nobody can prove that no peer lies before those that it names, so a route always rests on some number of voices.

**Expected to fail,** for three liars: `TestKnownBugThreeContactsHidePosts`.

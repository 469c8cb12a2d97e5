# A search was flagged when all of a new crowd's relays were busy

**Found by** running `TestACrowdGetsTheNearestNamesFromRelays` on many seeds. It failed on 3 of 54, and later on 2 of 36.

**How it showed.** One search for people was flagged and empty after 1.15 s. All eleven relays that it knew had refused, and contacts had shielded the replicas.

**Cause.** A tree is sized in members, but was laid out as a share of the ring. This crowd called for 20 relays for readers, out of 40 members. By chance their half of the ring held 12.
Those sent 17 to 40 pages each in two seconds, and ran out of upload. No other member sent more than six.

**What failed.** Asking up to three busy relays once more. They refused again, and 4 of 130 seeds still failed.

**Fix.** A contact whose table has all of a query's relays counts them off, both to name some and to start a read. That was already done for trees of under 18.

| In one run of the test | Before, mean of 36 seeds | After, of 8 |
|---|--:|--:|
| Refusals by relays | 165 | 96 |
| Pages that took five refusals or more | 3.5 | 0.1 |

**Cost.** A contact walks the relays in its table for each lookup of a hot query.

**Left.** A reader that draws relays from its own contacts still goes by shares of the ring. A crowd that needs more than all of its relays can send is still flagged.

**Tests.** That test, unchanged, passes on seeds 1 to 54. `TestReadersGetTheirRelaysThoughMembersLieUnevenly`.

# One datagram drew twenty times its bytes

**Found by** an independent, model-run test of crashes, hangs and guards.

**How it showed.** A request for a test of reachability, 103 bytes from a socket that never answered, drew 19 datagrams of 2,113 bytes.

**Cause.** The factor of three bound only replies. A handler that *called* an address on the request's word resent as to any peer. The new test found the same elsewhere:

| One request | Bytes | Drew at a bystander |
|---|--:|--:|
| A test of reachability, in a network of three | 103 | 1,001 |
| Eight pushed records with the bystander's address | 994 | 7,382 |
| An introduction | 228 | 1,390 |
| A wish for news | 117 | 2,300 |
| A greeting, after which it was asked to knock for others | 111 | 557 |

**Fix.** A handler moves bytes from its request's credit into an *allowance*, and a call within one stops resending when that is spent. Knocks, the pings
that check a pushed record or a mover, and a new ping for a visitor or watcher are such calls. Helpers are asked only once the address has answered.

Call ids count up, so whoever had seen one could have answered blind from anywhere. Calls within an allowance take a random id.

**Not taken.** Serving these requests only with a token costs a joiner a round trip at every new neighbour, and does nothing for a third address.
Refusing third addresses altogether would end `--advertise`, which is one. So a stranger can still have a few datagrams sent to an address of its choice,
but no more than by forging that address as its source.

**Cost.** A seed pings the joiners that ask for no test; the others show the token of their greeting. A request for a test is padded to 256 bytes. A helper knocks two or three times, where it did up to six.
A pushed record gets three pings, where it had nine; a pull brings it again if all are lost. A first form pinged every joiner at once and padded the helpers' requests too. A burst of 200 joiners then took 9 s, where it had taken 5.7 and now takes 6.6.

**Test.** `TestABystanderGetsAtMostThreeTimesAStrangersBytes` in `internal/overlay`.

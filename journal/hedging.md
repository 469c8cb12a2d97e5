# Whom a search asks

**Problem.** A search is two round trips over the reader's own link, and 0.6% of links have an access delay above
70 ms. Those readers need 400 ms with nothing wrong, which leaves 0.4% for every stall and lost packet.

## The reader asks, or a contact forwards

If a contact does the search, the reader's link is crossed twice instead of four times. But each of the four contacts
asks five replicas, and its answer is worth no more than a relay's. So only readers whose typical round trip is above
160 ms do it, about one in twelve, and they search directly as well.

The storm without hostile peers, 1,000 peers at twice the true rates, 10 posts a peer, three seeds, each on an 8-core
machine. The variant without forwarding was one changed constant, so it has no commit.

| p99, ms | Reader asks | Slow readers also forward |
|---|---|---|
| one word | 517, 517, 462 | 458, 452, 427 |
| people | 534, 899, 516 | 412, 1071, 402 |
| search upload, kbit/s a peer | 36.1, 35.7, 38.1 | 36.9, 38.9, 40.1 |

Kept: about 55 ms off the tail for 5% more bytes. Two of the runs without it had a busier machine, which flatters the gain.

## The rarest term with a hedge, or every term

Four-word searches only, 1,000 peers, 15% asleep and 5% frozen, one run each.

| | p50 | p99 | Bytes a search | Marked `partial` |
|---|--:|--:|--:|--:|
| The rarest, and the next after three round trips | 154 ms | 384 ms | 8.3 KB | 0.4% |
| Every term at once (24512b1) | 128 ms | 283 ms | 24.3 KB | 65% |

Asking every term is clearly faster, and the guess that it would not matter was wrong. It loses on the other two. A shard that
was asked and had not answered is `missing`, which makes the answer `partial` even when another covers it. And every query
with "the" in it would go to the replicas of "the", which are the first to run out of upload.

## Standbys

In the storm on 2,000 peers, 0.8% of searches ended at the deadline with two answers: frozen, asleep, hostile and still copying
add up to about a tenth of replicas. The standbys hold a lease too, but counting them from the start would let two hostile replicas
and one hostile standby hide a post. They are asked after one and a half round trips, when any honest replica that can answer has.

## Contacts

A lookup asks four contacts, not three. It needs two answers, one contact in five is asleep or frozen, and with three
that fails an estimated 12% of the time, against 3.5% with four.

Learned against fixed timers, and parity against resending, are in [transport.md](transport.md).

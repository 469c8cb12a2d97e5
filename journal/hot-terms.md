# Hand-overs, lanes and relays

**Problem.** In an event one hashtag takes 12,000 searches and 1,500 posts a second: 420 Mbit/s of pages from five
peers with 1 Mbit/s each. These mechanisms were built with the first version, so there is no run without them to
compare; [overload.md](overload.md) shows how they failed at first.

## Who may hand a range over

| Option | Verdict |
|---|---|
| A certificate of three replicas | Its signers are long gone when a newcomer copies it, so a second rule is needed anyway. Not built. |
| Copy it once two neighbours have it | Built first. Two hostile replicas made the honest three adopt 256 lanes, and every search timed out. |
| Copy it once three have it, or if there is no lease without those that do | Kept. |

A hand-over only ever adds places to look, and a holder drops a record only after the child has saved it. So an invented
one can cost time but never a post.

Username prefixes were to split by the next letter. They split by ranges of the profiles' keys instead, because that is
the code that splits terms by time. The price is that people who share a prefix come in no useful order after the exact matches.

## Slices or stripes

Both are one constant: the width of a lane's turn. Measured with 1,000 posts a second on 30 peers in virtual time, by the
test in the commit that tried stripes, d4fbe29.

| | Newest page | Its wait | Most posts to one set in 100 ms |
|---|--:|--:|--:|
| Slices of 33 ms | 55 KB | 71 ms | 66 |
| Stripes | 68 KB | 188 ms | 50 |

Slices are kept. The margin in bytes was smaller than expected, and the bursts milder; with 30 peers many lanes share replicas,
which hides some of both.

## Relays

Making the contacts themselves the relays would save a round trip. But at 20,000 peers a term has about 400 contacts, and
420 Mbit/s over those is above the budget; for a merely warm term each sees a search a second, too few to cache. So
contacts only measure the heat and name relays, whose number can follow it.

The first design compared three relays' pages for every search. The hottest pages do not need that. If twenty signed
matches are under 5 s old, nothing among or above them can have been saved 10 s ago, so the page is complete whoever
sent it. A hostile relay can still choose which of those newest posts to show.

Pages of different ages turned out not to overlap: the newest listed posts that the others lacked, and ended above them.
Readers then fetched the rest from the replicas, which was 60% of those replicas' page bytes. Every first page now lists ten
more references than it has records.

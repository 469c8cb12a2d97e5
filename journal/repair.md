# What repair sends, and in what order

**Problem.** Two measurements showed it. Departures alone cost 1.89 times the bytes lost (2,000 peers, 30 minutes), against a goal of 1.5. And
after a power cut at twenty times the true rates, ranges stayed without a lease for minutes: all repair waited for half of the upload budget, which writes never left.

## Bytes

A join costs as much as a departure and loses nothing, so sending every copy exactly once gives a ratio near 2. The rest had to come from elsewhere.

| Change | Effect |
|---|---|
| Leave out the id and the digest of terms, and deflate the texts of a page together | 95 MB of entries took 66 MB (measured). Signatures, keys and salts are kept out of the compressor. |
| [Fill the second standby late](standbys.md) | A third fewer bytes with naps (measured). |
| Keep the log for 6 minutes, not 90 s | A sleeper pays 8 bytes a neighbour for each missed entry, not about 1,100 to find it (estimate). |
| [Short salted hashes](summaries.md#short-hashes-under-a-salt) | 40 to 60% fewer bytes a comparison (measured). |
| Drop lapsed claims everywhere at once | They went at each peer's own sweep, so any two peers differed by about 17 a stretch (estimate). |

With naps and stalls on 200 peers, 97% of the bytes are now first copies, and comparisons and backlogs share the rest. Duplicates are under 1% of what is copied.

Sending a post once for all of its terms in a range was not built. It would help only networks so small that one range holds several of a post's terms.

## Order

| Option | Verdict |
|---|---|
| All repair last in line | The first design. After `power-all` on 200 peers at `--load 20`, 2,750 writes never resumed. |
| Send urgent copies as writes | Not built. It would hide repair in the figures, and each sender gets only an eighth of a scarce budget. |
| Send them as heartbeats, which always go | Not built. A neighbour over its share would have its real heartbeats refused. |
| An assured share, with three urgencies sorted by the peer that serves | Chosen. The same fault on the same network kept every promise, with writes saved in 7.4 s at p95. Publishing became cheaper in between, too. |

Differences go before first copies. They are kilobytes, and a returning peer that has caught up makes the megabytes needless. For the same
reason a peer with a history rejoins at once where replicas are stuck. When it waited for a lease from survivors that had none, 105 of 198 peers were members
100 s after half of them had returned. Now 196 are after 15 s.

A split used to last for as long as anything was left to compare, and under load something always was. It now waits only for spans from before two peers were in touch.

## Gossip that feeds itself

One storm once showed three neighbours in an endless exchange of membership messages. It did not recur, and its cause is not known. Reading the code gave one
candidate: a poll from a silent partner prompts a poll in return, so two peers that cannot read each other's replies never pause. Polls, pushes and merges
are now each bounded for each peer, whatever prompts them.

## Weak points

- Runs of a few minutes see a handful of joins and departures, so their ratio is mostly luck. They also start with no stand-in holding a copy.
- When a fifth of the peers leave within a minute, a few neighbourhoods must copy tens of megabytes from three or four survivors. That takes over two minutes at their budget.
- A replica that answers polls and supplies nothing is never evicted, so two naps beside it leave a range `partial` until one sleeper wakes.
- In an hour with naps on 600 peers, 3 of 65 losses seemed not to be made good for 4 to 9 minutes. A peer behind NAT had become a member nearby. The likely cause is that packets held
  up by a nap open its NAT to peers that it no longer remembers sending to. Knocks now count only during their own test, but it still happened in one run of three.

# Live search

A stream now [rests](resting-live-searches.md), and [goes by arrival](live-searches-by-arrival.md). It falls back on the reads that are described here.

## The problem

The first stream repeated the first page once a second. It dropped whatever never stood on that page: a burst of more than
20, a post that was saved after 20 newer ones, and most of an outage. Under faults that was 1,418 of 15,018 posts, and it said nothing.
It never reported a delete, or that an error had passed.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | |
|---|---|
| Replicas push to subscribers | The quickest. But it is state for each follower on five peers that change every two minutes, behind NAT, and one stream for each lane of a hot term. |
| Ask for the changes since a place in a replica's log | It sees any backdated post. But each replica has its own log, and a post of a range that was handed over is in none of the home's. |
| Compare a digest of the watched span | Constant bytes, but a new kind of page, with its own rules for quorums and relays. |
| Read again, with references for what is at hand | Chosen. It is made of ordinary searches, so OR, authors, lanes and hostile replicas need nothing more. |

The price is a horizon: a stream cannot see a post that is backdated below the span that it looks after. So it states that span.

## What went wrong on the way

- A draft let its oldest posts go as soon as they had once been read whole. A randomised test found a late post that
  came between the last sweep and that moment. It now looks once more, or says `skipped`.
- Absence is no proof of a delete: the post may be muted, or not yet due. A stream reports only tombstones that it has verified.
- Giving the known posts to the read as results would have shown deletes at no cost. But twenty posts of the last five seconds
  make a page that proves itself, so a hot stream would have stopped reading.

## Results

Twenty peers in virtual time, of which two at a time were offline for 2 to 36 s, writers and followers among them. Four followers
each had all of 150, 750 and 2,142 posts, sent at 1, 5 and 14 a second, and skipped none.

A quiet stream costs all peers together 7 kB a second on twelve processes, where the first cost 16, since posts are no longer sent again.

# Live searches that go by arrival

## The problem

Shards keep posts by date, so [a stream](live-search.md) found late posts and deletes by reading old dates again: a sweep above its horizon, and a look at strays below it.
That cost as much as the span was long, so the span had to be short. Two tests showed what was left:

- A post that was saved below the newest 750 to 1,000 was [never given](../bugs/live-searches/stream-drops-late-posts-that-it-reads.md). A stream that swept all of its past took 913 s to find one after half an hour.
- Among 1,000 followers, a delete below the newest hundred posts [waited for up to 11 minutes](../bugs/live-searches/relayed-stream-misses-older-deletes.md) for each hundred.

## Options

Only the chosen ones were built. The others were ruled out by reasoning or arithmetic.

| Question | Option | |
|---|---|---|
| What is a place in a log? | The repair cursor, a run and a number | Exact, but it means nothing to the next holder or relay, so each lost watch would be a gap. At 24 bytes a renewal it adds 0.37 MB an hour to a feed of 30 authors, which had 0.1 to spare. |
| | A queue for each watch | No scan, but it dies with the watch, and a stream that was offline for a minute has nothing to come back to. |
| | So many seconds ago | Chosen. Three bytes, no state, no common clock, and any peer can answer. Replies overlap by 2 s, and by 12 or 30 s at a change of peer. |
| What does a log give? | Signed posts | "They prove themselves" was our first guess, and is wrong. One liar could give a post that was deleted last week, or one that no gate admitted. |
| | IDs, and signed tombstones | Chosen. A tombstone is final, so it does prove itself. A post is read by its ID from a quorum, up to a hundred at once. |
| When is there a gap? | When any log has one | One liar, restart or bulk copy would cost a pass and a `skipped`. |
| | When two have one at once | Chosen. Three liars beside one restart then go unnoticed until the next pass. |
| How does a stream know what it gave? | It does not: a log names each post once | Wrong. Four holders name it, repair names it again, and a liar can at any time. |
| | It remembers IDs | Chosen, up to 32,000, which is about 2 MB. Whole IDs, since an author could sign a tombstone for a shortened one. |
| A crowd's late posts | Believe three relays | Each relay believes either parent, so one liar near the root would reach them all. |
| | Holders sign their logs | Right, and free for the replicas. But it is a second kind of vote, beside one that is being changed. |
| | Each follower reads them, at the crowd's pace | Chosen. The replicas send at most what passes cost them before. |

A backdated import floods nobody. A stream drops the hints below its opening page without a read.

## Results

One run each in virtual time, where bytes do not depend on the machine. Idle costs are of `NoNewsIsCheap`, both ways.

| | By date | By arrival | With a pass's first page reading on |
|---|--:|--:|--:|
| An hour with no news: a word | 0.21 MB | 0.21 | 0.21 |
| `from:@ana` | 0.37 MB | 0.37 | 0.38 |
| 30 authors | 4.96 MB | 4.97 | 4.53 |
| A minute with a post and its delete: a word | 27 kB | 20 | 20 |
| 30 authors | 59 kB | 60 | 61 |
| A late post below 1,050 others | `skipped` | given | given |
| The same below 330, among 24 followers with relays | `skipped` | given within 10 s, as is a delete | the same |

The last column came from a failure. At one seed, a feed without watches lacked a post for four minutes: each of its passes read all 50 shards for the head, and all again for one author's older posts.
A head that begins a pass now reads on in that author's shard.

Crowds of 300 were run only against a model of the replicas, and the figures for 1,000 are arithmetic. What the logs cost a relay was not measured. It answers about one request a second from its children, and makes one.

## What it replaced

The sweep and the look at strays became one pass, which runs only when logs cannot be had. The counts in tips and the repeat of the latest one went, since a renewal lists what a lost tip named.
So did the two passes after a stream's watches began or one was lost, and a feed's own rules for reading one author's shard.

We hoped for less code, and got about 690 lines more, 290 of them the logs of holders and relays. The pass could not go: lanes, gaps and holders without room all need it.

## Lanes

[Lanes that last](lanes-that-last.md) are few enough to watch. A home's reply names its widths of the last half hour, and streams and roots read those lanes' logs from the place that they had in the home's.
The holder names them, and not the stream's own pages, so that a new epoch is neither a gap nor a race with the next head.
`TestAStreamGivesLatePostsAndDeletesInLanesBelowItsNewestThousand` and the crowd's test show it across the end of an epoch. A crowd still says `skipped` for a burst of 60 posts at once, whose page ends among them.

At first a stream asked lanes only for late posts, since it reads the head anyway. But one that slept across the end of an epoch read no head afterwards, and missed the last posts until its next pass. So lanes list all matches, which is up to 1.3 kB a second for each and each seat.

That stopped at four lanes, by arithmetic, [until the limit went](../bugs/live-searches/many-lanes-deafen-streams.md). A tombstone has no words, so each follower gets all of a term's. If 5% of posts are deleted, four full lanes make 64 in the 8 s that one reply covers, and a reply holds 160.
The 48 lanes of a breaking event would make 600, which is 40 kB a second for each follower beside the 6 kB of its pages. And each root would ask 48 to 144 lanes at every tick.

## What is left

Changes in a range that was handed over go to its children or its many lanes, and the home's log never has them. A stream without relays watches the children in which it holds posts.
For the rest, each reply names the last date that was handed over, and the stream says `skipped` for what its passes do not reach. In a flare, which has both lanes and a crowd, deletes are as late as before.

A home now also [lists the writes that it redirects](../bugs/live-searches/late-posts-behind-hand-overs.md), which leaves only the many lanes that writers reach without it.

| Weighed | Why not |
|---|---|
| Lanes pass tombstones on to the home | If 5% of 1,500 posts a second are deleted, that is 10 kB a second from each holder to each of six roots, and to every follower three times. A follower was shown only one in 75 of those posts. |
| Roots look at the posts that they have served, and log the tombstones | The right amount: 20 posts a second. But roots serve different samples, so a relay must read the logs of just the parents whose pages it has mixed. That is the one to try. |

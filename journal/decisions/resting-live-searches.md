# Live searches that rest

## The problem

A [live search](live-search.md) read its first page once a second, news or none. On twelve peers in virtual time that took a client 24 MB an hour for a word,
30 for `from:@ana` and 161 for 30 authors. The targets are 1 and 5. In `phones`, where every open phone has one, the polls also crowd out other work.

## Options

Only the last was built. The others were ruled out by arithmetic or reasoning.

| Option | |
|---|---|
| Poll more slowly when quiet | A turn is 7 kB, so 1 MB buys one every 25 s, and 5 MB one of a feed every 50 s. Posts would be that late. |
| A request that stands, as between relays | The transport polls a slow handler once a second, and has 512 handlers. |
| Holders push the posts | Withheld posts, deletes, lanes and `current` would all need second rules, without quorums. |
| Holders push a reason to read | Chosen. What a stream says rests on the same reads as before, so a liar can only delay it or make it poll. |

Keeping a NAT open is most of the cost: a renewal and its reply are 200 bytes, 150 times an hour, or 0.03 MB a watch. Thirty authors at three holders are 2.7 MB,
and at five they would be 4.5 before any read. Three is also the least that two liars cannot silence. The pass every five minutes is most of the other 1.7 MB.

## What went wrong on the way

- The first build never rested, and cost more: 27 and 227 MB. A small request carries no token unless its method asks for one, so no address was ever proven.
- A tip first led to a whole turn. For a feed that is 30 reads a post: a minute with a post and its delete took 234 kB. An ID names its author, so the feed now reads one shard, and the minute takes 50 kB.
- A lost tip showed only as a count, which cost two passes: 237 kB for that minute, in about one run in twenty at 0.5% loss. A renewal now repeats the latest tip.
- We hoped to delete the rules for polling. None could go: they are what a busy stream runs, and what any stream falls back on.
- Renewing all three watches together would wake a radio less often, but a lost link would go unreported for half a minute. They take turns.

## Results

Bytes count both ways, in MB an hour. Each figure is of one run in virtual time, where bytes do not depend on the machine.

| | Polling | Resting |
|---|--:|--:|
| Twelve peers, no news: a word | 24.4 | 0.19 |
| `from:@ana` | 30.3 | 0.35 |
| 30 authors | 161 | 4.40 |
| From a post's receipt to the stream, for a word | 950 ms | under 50 ms |
| `phones`, 300 peers, 5 minutes at load 1: no news | 17.2 | 0.61 |
| 30 authors | 184 | 118 |
| Answers flagged, on ordinary links | 14.0% | 7.6% |
| Publish until saved, p50 | 4.2 s | 1.9 s |
| Mean upload for searches | 42 kbit/s | 33 kbit/s |
| `phones`, 200 peers, 4 minutes at load 0.02 and no event: no news | not run | 0.69 |
| 30 authors | not run | 7.6 |

The runs of `phones` came before renewals repeated a tip. Both at load 1 ended with six writes still pending.

## What is left

A feed misses its target under faults. At load 1 the lab's 30 authors are a tenth of all who post, so their feed has news every few seconds and is no quiet one.
But we also expect, and have not traced, that it seldom rests there: one flagged shard fails a whole pass, and one shard's lost watch makes all 30 be read. The cure would be a pass for each shard.

A query with relays is polled as before, even when it has no news. Watches at its relays were not tried.

## What an independent check found

Each was shown by a test that failed first.

| Fault | Cause and cure |
|---|---|
| An unmuted author's new posts waited for the five-minute pass | A muted author's shard is not read, so it was not watched. The stream notices an unmute. |
| One liar and two holders cut off from the reader held news back as long | The liar's watch vouched for both gaps. It now takes two. A phone with no other traffic hid this, since it suspects its link at any silence. To make a pass at every lost watch would cover two liars too, but a feed among naps already misses its target. |
| So did an outline that led a stream past a swamped home | Only the lanes were watched, and their range ended. Such a stream does not rest. |
| With two liars, one post in 120 took 12 s | The only tip came before a read could find the post. It now looks every second. A muted author's post therefore costs twelve reads, not two. |
| Tips could go to an unproven address | A copy of a request that came first named the address, and the true resend then proved it. |
| One host could take all of a holder's watches | It gets at most half. |

Before the fourth was cured, 120 random faults under six kinds of query (crashes, naps on either side, new addresses, and clocks that step by up to an hour) lost nothing, and delayed two posts by 12 s and no other by over 8 s.

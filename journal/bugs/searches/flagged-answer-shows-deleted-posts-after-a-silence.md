# After a silence, a flagged answer for a common word showed deleted posts

**Open. Found by** the audit of [a storm on 100,000 peers](../../measurements/climbing-to-full-size.md#100000-peers-after-the-full-sizes-fixes), at b52e44fc with seed 9741. No fix has been tried, and no test shows it.

**How it showed.** "the" had been silent for 56 s, and every fault had healed. In the audit's first seconds 14 of its answers were flagged and lacked its newest post. One of them also showed six deleted posts.
The five that the report kept were saved in the traffic's last second, and their tombstones 0.6 to 8 s later.

**What the calls show.** Every relay held the reader's call for about a second, and then answered or said `busy`. The readers went on to further relays, and turned to the holders after 1,243 or 1,570 ms, or never. That left no time for the lanes.
The answer with deleted posts had five replies from relays, and pages from two holders of the home, whose shard it called `missing`. It read no lane.

**A guess.** The posts came from a relay's last page, which was from the end of the traffic and so older than their tombstones. The rule that withholds a post whose tombstone may be in a lane goes by what a home has listed, and might not cover a relay's old page.

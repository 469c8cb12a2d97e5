# Holders that were busy with writes could not vote on silent lanes

**Fixed** in small networks. **Found by** a storm of 100,000 peers with edits (seed 9741, at e12ac869), in which each vote on "the", "a" and "and" printed its reads.

**How it showed.** That run had a backlog of 14,000 writes, and its audit's first pages for those words lacked posts. Nearly every vote on the 16 lanes of "the" ran to its deadline with no result.
Its requests waited for up to 4 s in its own queue, and it had borrowed nothing. The votes on the six lanes of "and" showed [the disputes of mimics](mimics-stop-votes-on-silent-lanes.md) too.

A second run had no edits and no backlog, and the cure for mimics (seed 9811). "the" was then whole, with votes of 0.5 to 1 s. But eight answers for "a" lacked a post: most votes on its 12 lanes ran out of time in their proofs, with the same queues and no debt.

## Causes

**1. A busy peer could not borrow.** [The earlier cure](backlog-stops-votes-on-silent-lanes.md) left that for work which cannot wait. A search then has its weight, which gave 10 to 15 kB a second, and 16 lanes with their proofs take about 60 kB.
That it was writes which filled those holders' upload is inferred from the backlog. In the second run we do not know what did.

**2. A slow vote's next one counted as a stranger's new topic.** A topic was in demand if its last vote had *begun* within two ticks, but a slow vote rests for longer than that.
A peer that is short of upload reads nothing for a new topic. So the search ended within a millisecond, and its empty vote replaced the good one. The first vote after a silence could end so too.

## Fix

A vote on the usual page of a term with lanes may borrow 1.2 s of the budget, however busy its holder is. That fits under the ceiling beside a whole budget. Lanes take a notice from three replicas, so no stranger can claim that for any term.
Such a topic is always in demand, and any other is if it has lately been asked for.

A debt is repaid with half of the budget, so a vote in each tick would take that half from writes for as long as the tree lasts. In that run it lasted through the whole silence.
So a holder that is short of upload keeps a vote that has no post of the last 9.5 s, for as long as a root would settle for it. In the test it then votes every 3.3 s.

**Test.** `TestTheFirstSearchesForASilentWordAreWholeThoughItsPostsAreMimicked/with_busy_holders`. Before, 14 to 18 of 30 first pages lacked a post on seeds 1 to 3, and four votes of seven failed.
None does on seeds 1 to 6, nor in twelve more seconds of that crowd. A vote takes 360 to 660 ms. `TestAnUrgentSearchBorrowsALittleBesideReaders` shows the rule alone.

**Cost.** By calculation, a busy holder gives such votes about a sixth of its upload with 16 lanes, and a third with 32. Its own searches may borrow meanwhile too. The first post after a silence shows up to 3 s later.

**Left.** By calculation, a vote on 32 lanes that all owe proofs takes 165 kB, which is about all that a busy holder can send in time. It asks all seven holders of a lane for those, where five would mostly do.
Queries with dates still need upload of the home and of every lane, and 42 of that audit's lacked their post.

**Rejected on paper.** To pay from the share for relays would leave nothing for the answers to the roots' polls.

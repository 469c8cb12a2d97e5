# Stored posts gain the terms that came later

The loans stand. The flags, and the notes that went with copies, were replaced by [one barrier](migration-barrier.md).

**Problem.** `obrien` missed a first-release "O'Brien" [unless its own peer was upgraded](../bugs/searches/old-posts-lack-spellings.md), and `#web3` [could not be made to find](../bugs/searches/hashtag-with-decimal.md) `#web3.0`. Both answers claimed to be whole.
Somebody other than the author must put a post into a further shard, without bringing a deleted one back and without a way round the rate.

| Option | Why not, by reasoning |
|---|---|
| Three replicas of the old term move the post to a derived term, as in a hand-over | We expected fixed derivations to confine three liars to a few shards. They do not: `#web3.N` for any N derives `#web3`, and `storm²N` derives `storm`, so liars draw an N that lands on them and reach any word. A tombstone has no text either, so nobody knows where to move it. |
| The author's shard signs | Three neighbours draw a key that lands on them, and have no rate. |
| The new term's home points at the old terms, and readers read both | Nothing moves, but every later search pays, and `#web3` can be given any number of pointers. |
| The gate signs a free admission, and counts those | Different triples sign different posts, so two liars there triple the allowance. |
| **The gate lends a slot that has lapsed unused** | Built. |

A lent slot is an ordinary slot of the period that has just ended, signed by four in the 30 s for which its claims are kept. So term replicas did not change, and the argument for the rate is the old one.
The author's own pass over its receipts is gone, and with it the refusals in a period's last 5 s. An old receipt no longer gains the new shards.

Loans are kept in memory. A replica lends nothing in the first 30 s of its run, so a restart lends no slot twice.

**Deletes.** An earlier release's went only to the terms of then, so each of the gate's replicas reads the author's shard itself. A later delete goes to all terms, and wins in either order.

**A second cause.** With the posts in their new shards, `brien #web3` still found none of 18. A stored entry has a filter of its post's terms, made when it was stored, and a scan of `brien` trusted it. That also held for posts which their author had respelled.
Dropping the filters made a scan of 4,096 real posts take 40 to 48 ms, against 2 to 11 (one run each, on a busy machine). So new ones have a flag, and old ones are ignored.

**Strangers.** At first anybody could ask, and a slot was set aside before its post was checked. One client that asked for deleted posts kept two others from their terms for five minutes of five,
both by taking the author's slots and by taking the gate's pace. Now only a member at the author's shard may ask, and a slot goes only to a post that stands.
Finding out who is such a member costs a lookup, so the pace comes first and must be fair by itself: a place that has been heard n times in a period is heard again only while over n requests are in hand.
A limit for each asker alone would not bound a gate's work. The gate now also [checks that a term lacks the post](restoring.md). That alone would not do, since a stranger could borrow for such posts and deliver none.

**Measured.** In virtual time, with the author gone, 18 posts were found under both late terms within four periods on 3 and on 16 peers, and three deleted ones were not.

**Left.**

- Answers lack the post, unflagged, until it has been lent a slot. Flagging every word until the whole ring has finished would cost far more answers than it mends.
- A post that was deleted before its term existed has no tombstone under that term. A hostile replica there which has kept the post can show it. That was [fixed later](../bugs/writes/deleted-post-under-late-term.md).
- A hostile holder of an author's shard can take that author's loans and deliver nothing, and about a hundred subnets together can take a gate's pace.
- Only stores of an earlier release look. If all seven holders of an author's shard leave first, or eight newcomers push them out, its posts stay as they were.

**Tests.** `TestOldPostsGainTheirLateTermsWithoutTheirAuthorUnlessDeleted`, `TestAGateLendsOnlyUnusedSlotsAndOnlyToPostsThatStand`, `TestAGateLendsNothingToAStranger`, `TestAStrangerCannotUseUpAGatesLoans`, `TestADeleteWinsOverTheNewerSpellingsAtAnyMoment` and `TestTheNewerSpellingsLeaveAMemberTheWholeRate`.

## Newcomers ended the migration early

A newcomer that copied an old post took over the work on its late terms. It owed the author's card only if it was a replica by then, and that duty did not count. So it told others that its range was done. Where newcomers were three of every range's five replicas, the median said so all round the ring,
and a whole answer denied a post of the first release whose card was still in an old holder's outbox. A change elsewhere drew that ring for the test with 17 newcomers, in which it is one seed of 16. With 40 it is one of four.
Now any duty for a card counts, and a newcomer takes one on as a standby too. Eight seeds of each test pass. With the first half alone, one of six still failed.
Our first fix had every holder owe a card for each old post that it copied. That was a second copy of a duty that existed, and it made an ordinary upgrade flag its words for some seconds longer.

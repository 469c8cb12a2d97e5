# Muting a prolific key made searches of its tag empty

Found by an independent, model-run test of the clients. Fixed in part.

**How it showed.** With 200 muted posts above the real ones and a round trip of 100 ms, a search ran out of time with no results. A stream opened empty and said `current`.

**Cause.** Muted posts were fetched and then hidden, 22 to a read, one read after another.

**Fix.** Each further read asks for as many more as were hidden, up to 120. A stream whose first page runs out of time reads on before it opens.

**What is left.** The posts must still be fetched. With a round trip of 150 ms a page gets past 250 of them, but not 1,000. It is then flagged, and its cursor goes on.

**Built and removed.** Once a search had met 20 posts of one hidden key, its reads named that key's tag, and replicas left those posts out. That filled the page under 900 muted posts at the same round trip.
But it told the word's replicas of the mute, and a mute is promised to be private. References cannot stand in for the posts, since they do not show the author.

**Tried in vain.** Reads of 250 in place of 120 changed nothing: 400, 550, 700, 850 and 1,000 muted posts each left the first page empty and flagged, either way. A replica also ends a page at 24 KiB.
No bound would cure it, since a muted key can always have more posts than 2 s can fetch.

**Tests.** `TestHundredsOfMutedPostsEmptyNoPage`, and `TestAThousandMutedPostsEmptyNoPage`, which is expected to fail.

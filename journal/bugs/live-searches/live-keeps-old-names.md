# A stream for `from:@name` never looked the name up again

Found by an independent, model-run test of the clients.

**How it showed.** After a name had passed to another key, the stream gave the former bearer's new posts and none of the present one's.

**Cause.** The names, and `from:me`, became keys once, when the stream began.

**Fix.** They are looked up every 3 s. An open stream goes on while nobody has the name. It still reads a former bearer's shard, for deletes alone, as long as it looks after one of their posts.

**Cost.** One read for each name every 3 s.

**Test.** `TestAStreamFollowsANameToItsNewBearer`.

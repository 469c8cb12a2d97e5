# An import gave up on a peer that restarted on another port

**Found by** an independent test.

**How it showed.** With `--api HOST:0` the peer was back within a second, but `murmur import --dir` dialled the old port for a minute and exited 3.

**Cause.** A folder's client read the token again, but never the address.

**Fix.** It reads the address for each request. Each connection is still proven against the address that was dialled. A client with an address of its own, as for a tunnel, keeps that.

**Cost.** One small file read per request.

**Test.** `TestAClientOfAFolderFollowsItsPeerToAnotherPort`.

# Old cutoffs stopped every later purge, `leave` and `mute-list publish`

**Found by** an independent test.

**How it showed.** After 120 purges at 512 kbit/s, or 1,100 at 50 Mbit/s, `leave` never ended and `mute-list publish` exited 3. An app's purge got a 503.

**Cause.** All of an author's cutoffs were read in one deadline, and each try began at the top.

**Fix.** [They are read in pages](tombstones-stop-a-purge-on-a-thin-link.md). On real processes the list is then saved, and `leave` ends in 17 s and 15 s.
That left out every caller with a deadline, and so every app on a gateway, which has 20 s to prepare a write. Now only a deadline with no room for a second try gets just one.

**Left.** Paging was the attempt at the following too, and failed: a gateway at 64 kbit/s cannot read 150 cutoffs in 20 s, and at 128 kbit/s it read 120 in two runs of three.
The app must use another gateway or a peer. A fix would keep the read going between requests, or let a cutoff replace those before it.
By the code, a replica that lacks an author's cutoffs also has one try to read them for an old post. No test shows that.

**Test.** `TestOldCutoffsDoNotStopAnAppsPurge`. `TestKnownBugOldCutoffsStopAnAppsPurgeOnAGatewayWithAThinLink` is expected to fail.

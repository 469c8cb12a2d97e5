# Old cutoffs stopped every later purge, `leave` and `mute-list publish`

**Found by** an independent test.

**How it showed.** After 120 purges at 512 kbit/s, or 1,100 at 50 Mbit/s, `leave` never ended and `mute-list publish` exited 3. An app's purge got a 503.

**Cause.** All of an author's cutoffs were read in one deadline, and each try began at the top.

**Fix.** [They are read in pages](tombstones-stop-a-purge-on-a-thin-link.md). On real processes the list is then saved, and `leave` ends in 17 s and 15 s.
That left out every caller with a deadline, and so every app on a gateway, which has 20 s to prepare a write. Now only a deadline with no room for a second try gets just one.

**On a thinner link.** Paging failed there: a gateway at 64 kbit/s could not read 150 cutoffs in 20 s. Stopping at the first page that has a purge failed too, since no page of them all arrived in any of four tries.
An app's purge needs only the highest epoch, and cutoffs are sorted by that. So it now asks for single epochs, by doubling and halving steps, and reads only from the last that it finds. That costs every app's purge one more read.

**Left.** By the code, a replica that lacks an author's cutoffs also has one try to read them for an old post. No test shows that.

**Tests.** `TestOldCutoffsDoNotStopAnAppsPurge`, `TestOldCutoffsDoNotStopAnAppsPurgeOnAGatewayWithAThinLink`.

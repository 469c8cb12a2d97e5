# With `--api`, a command waited two minutes for a stalled peer

**Found by** an independent test.

**How it showed.** `murmur status --api HOST:PORT` printed nothing for 120 s while the peer was paused. Without the flag it ended in 5 s.

**Cause.** Only a peer that was found by its folder was probed.

**Fix.** Both ways share the probe. The same case ends in 5 s, with exit code 3.

**Cost.** One more request for each command with `--api`, which must be answered in 5 s through a tunnel too.

**Test.** `TestAStalledPeerAtAGivenAddressEndsTheCommand`.

# Peers behind a NAT with a long memory took places

**Found by** the project's own documents, as a limit.

**How it showed.** In virtual time, behind a NAT that keeps a mapping for five minutes, a peer passed its test after 270 s and stored.

**Cause.** A knocker counted as a stranger two minutes after the peer had last sent to it. That is the least that RFC 4787 allows a NAT, and it recommends five.

**Fix.** Five minutes, also for the holes that an earlier process has left.

**Cost.** True strangers are scarcer, so more knocks come from a new port. A NAT that remembers for longer still fools a plain knock.

**Test.** `TestPeersBehindANATWithALongMemoryNeverStore`.

**Expected to fail,** for what is left: `TestKnownBugPeersBehindAPatientNATTakePlaces`.

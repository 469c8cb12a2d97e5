# Peers behind a NAT with a long memory took places

**Found by** the project's own documents, as a limit.

**How it showed.** In virtual time, behind a NAT that keeps a mapping for five minutes, a peer passed its test after 270 s and stored.

**Cause.** A knocker counted as a stranger two minutes after the peer had last sent to it. That is the least that RFC 4787 allows a NAT, and it recommends five.

**Fix.** Five minutes, also for the holes that an earlier process has left.

**A NAT that remembers for longer** still let a plain knock through, and one pass made a member. So once a stranger has been blocked, a plain pass must be repeated from a new port, which no NAT has seen.
We did not disguise every knock: a NAT that filters by host alone admits those from familiar hosts, and only a true stranger's knock finds that kind.

**Cost.** True strangers are scarcer, so more knocks come from a new port. A peer whose port has been opened stores one test, or about a second, later.

**Tests.** `TestPeersBehindANATWithALongMemoryNeverStore` and `TestPeersBehindAPatientNATNeverStore`.

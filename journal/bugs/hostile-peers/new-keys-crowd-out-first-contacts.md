# A flood of new keys crowds out other first contacts

**Open.** **Found by** the project's own documents.

**How it shows.** Packets from 10,000 addresses name keys that the peer has not met. A known peer is still served, and a newcomer's call times out.

**Cause.** A new key costs a key agreement before its packet can be checked, so a peer takes only so many a second. Junk and a true first contact look alike until then.

**Not tried.** A cookie before the agreement while that rate is used up. It would stop forged addresses, but not many true ones.

**Test.** `TestKnownBugAFloodOfNewKeysCrowdsOutAFirstContact`.

# One IPv6 allocation bought every replica of a word

**Found by** a model's reading of the project's own documents.

**How it showed.** One /32 had five places or more ahead of all 1,000 members at a chosen word.

**Cause.** Each of its 65,536 /48s had a place of its own.

**Fix.** In a public network that is newly founded on IPv6 they share 256, as many as an IPv4 /16 has. One place for a /32 would let only one customer of a provider store.

**Cost.** Of 100 members in one /32, about 17 stand by (computed). The rule is a flag in the network's id, so earlier releases cannot join such a network.

**What is left.** An existing network keeps its rules: to change them would move all its IPv6 members at once, and peers of two releases would disagree on every set. One /32 still buys a quorum of a word among about 85 members (computed).

**Test.** `TestOneIPv6AllocationHasFewPlaces`. Expected to fail, for existing networks: `TestKnownBugOneIPv6AllocationBuysEveryReplicaOfAWord`.

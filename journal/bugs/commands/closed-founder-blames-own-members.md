# A closed founder called its own members another network

**Found by** an independent, model-run test of recent fixes.

**How it showed.** The founder and a member restarted with each other's addresses. Its status said `other_network`.

**Cause.** It [reported every call that did not open](closed-founder-never-says-so.md), and members seal theirs for the key that used to be at an address.

**Fix.** A closed founder says so only while it is the only member, and only in its status, not in its log.

**What is left.** One that has lost its folder stops saying so once a new member joins it.

**Test.** `TestAClosedFounderAtAMembersOldAddressBlamesNobody`.

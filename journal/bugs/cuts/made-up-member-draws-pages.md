# A made-up member aimed whole pages at a victim

From the list of known issues.

**How it showed.** A member put a record with a victim's address into distant tables. A ticket of 311 bytes, sent from that address with the record's key, drew 9,994.

**Cause.** A holder took being listed as proof of an address. Beyond 16 ranks a record is listed on one partner's word.

**Fix.** A member's first ticket pays for a ping whose id cannot be guessed, and waits for its answer. The proof outlasts naps and restarts.

**Rejected.** Pinging every record before it is listed: 1,789 pings for each joiner, and as many to it.

**Cost.** One ping, and one round trip on one letter, for each pair of holder and contact. The lab's prepared networks start with all of them proven, so its figures do not show that.

**Left.** The record was still listed, and routes could name it. [Now only a joiner lists it](../hostile-peers/made-up-member-spreads.md).

**Test.** `TestAMadeUpMemberDrawsNoPageToAVictim`.

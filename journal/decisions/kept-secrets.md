# Keeping the secrets of peers that meet again

**Problem.** Key agreements take 10% of the processor time of a cold storm on 400 packed peers, and most are with contacts and table entries. At full size a member has 2,700 of those, and about 1,800 peers have it as a contact.
It meets each every 10 to 25 minutes, while strangers turn its sessions over in 3 to 7 (computed).

| Option | Verdict |
|---|---|
| A secret in each contact and table entry | It spares the caller only. The server of a lookup does not know whose contact it is. Not built. |
| Also a sealed secret in the contact's token | 48 more bytes in each lookup, and a key to rotate. Not built. |
| More sessions | Each takes 400 bytes, and strangers would fill those too. Not built. |
| **Two generations of 4,096 secrets, for the peers of recurring methods** | Both ends gain, and neither the wire nor the overlay changes. |

**Gain.** In the storm on 300 peers in virtual time, agreements fell from 174,010 and 190,578 to 85,078 and 83,601, on two seeds. That is about 5% of the processor time by the profile. It was not timed.

A small network would flatter this, since a contact is also a replica of many terms. So a cold peer still makes the agreement for any other method. The gain is that of a network which has run for an hour: a short run at full size meets most contacts for the first time, and gains little.

**Cost.** Up to about 0.7 MB a peer (computed), and 32 bytes a session. A flood of new keys can push the secrets out, which costs only the agreements.

## What the rest must cost

A process at twenty times the true rates, among 60 with real sockets and stores in memory, took about 37 ms a second.

| Part | Share |
|---|--:|
| Signature checks | 13% |
| System calls: sockets 5%, sleeping and waking 5%, files 3% | 13% |
| Allocation and collection | 16% |
| Reading the store | 10% |
| Growing stacks | 4% |

So cryptography and system calls are about a quarter of it, as they are a sixth of the packed storm, which has few system calls. Nothing else in either profile reaches 5% by itself. **The target of 0.7 of 4df89760 has not been shown,** and [only fewer calls](../measurements/flat-profile.md) will reach it.
The one large cost that we found shows only in a starved network: [renewing leases](shedding-together.md#why-the-network-stayed-down).

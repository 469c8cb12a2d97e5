# Closed networks and invitations

**The problem.** A stranger who knew one address was storing a community's posts within 5 s. And an address does not name a network, so a stale one led a joiner into whichever had it now.

## Where the secret goes

| Option | Cost | Why not |
|---|---|---|
| A MAC on every datagram, in a wrapper around the socket, like OpenVPN's `tls-auth` | 16 bytes on every packet | It would be the easiest to trust. But pieces are sized to fill 1,280 bytes, and the budget and the amplification bound count bytes above the socket. All would need a second size. |
| Hide the network's id, which already enters every pair key | none | Every result's `signed` holds the id, and a welcome gives the rules from which it is hashed. |
| A list of allowed keys | a protocol to spread it | It alone could shut a member out, but it needs somebody in charge, and a joiner has no key before it knows the work. |
| **The secret in the pair keys, as Noise's pre-shared key** | one comparison a packet in an open network, whose keys are unchanged | chosen |

That choice leaves the packets that draw an answer without being opened. Reading `receive` found four: a hello, an unknown hint, a founder's probe of a caller that it cannot read, and the probe of another wire version.
A hello now has a MAC in its padding. The probes are off. Hints are not used, since "who?" must be answered before the sender is known, which costs 28 bytes on requests other than searches.
The test sends every kind, version and size, and expects no byte back, so a fifth such packet will be caught.

A hello has no timestamp, because a joiner has not heard the network's time. A recorded one can be replayed for the welcome, which has no secret.

"Closed" is also a flag in the rules. So it is part of the id, and an earlier release refuses the folder, where it would otherwise have served it openly.

## The string

Base64 or a `murmur://` link would be shorter. But chat programs eat `_`, phones capitalise, and mail wraps lines. Lower-case base32 survives all of that if the reader drops every other character.
CBOR says where it ends, so a sentence may follow, and a CRC tells a cut one from a wrong network. Dropping other characters also reads UTF-16, unasked.

The flag parser read `--join` as CSV, which keeps only the first line of a wrapped invitation. The command now splits at commas itself.

A lone founder has only guessed its address. Listing every interface would let a joiner on the same machine dial a container's bridge, which a founder would adopt, so only the first is listed.

# Verdicts that are renewed

A peer used to be tested until it passed, and never again. One that failed was retested, but needed a stranger to pass. In a network of
three everybody has sent to everybody, so one stall during a test made a peer a client for good, and no post could be saved.
Forwarding a port did not help either, for the same reason.

Two things were wrong. A knock that went unanswered was taken for a NAT, though the knocker was one that any NAT would have let in.
And evidence could be had in one direction only.

## Where no stranger is left

| Option | Why not, or why |
|---|---|
| Let a failed verdict lapse after a while | A laptop behind NAT beside three servers would become a member every so often, and be unreachable to the next newcomer. |
| Stop sending to one member for two minutes | That peer's searches have one replica fewer, so two crashes would break the first promise. |
| Have clients knock for each other | It needs two clients, and each knock spoils the pair for minutes. |
| **Knock from a new port** | Chosen. It gives an answer in a second, in both directions. A NAT that filters by host alone is fooled, until a true stranger fails. |

Only the last was built. A familiar peer also knocks after the others have failed, which tells a NAT from a stall or a dead address.

On real processes in network namespaces, behind Linux's NAT, beside five other peers, a joiner was found unreachable in 1 s. Its port
was forwarded 41 s later, and it stored 28 s after that, at its next test and without a restart.

## IPv4 and IPv6

Seven peers joined three over IPv6, and a client with only IPv4 then found nothing.

| Option | Why not, or why |
|---|---|
| Two addresses in each record | A member with only IPv6 is still out of reach, and every route grows by 18 bytes a peer. |
| The IP version among the rules | Existing networks have none, and a founder that listens everywhere does not know until someone dials it. |
| **The members' own addresses decide** | Chosen. No format changes, and it covers peers that join over loopback too. |

A machine with a private IPv4 and a public IPv6 address still founds a private network. That is most homes, and as a public network
a home would have one subnet and so one storing peer.

## A wrong guess

A peer at first preferred the address at which it was last seen, as it always had. The first test with a founder on several
subnets showed it moving twice in 20 ms, and taking another peer's place. It now keeps an address for as long as that works.

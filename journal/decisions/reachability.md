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
was forwarded 41 s later, and it stored 28 s after that, at its next test and without a restart. A member whose firewall closed resigned at its
next test, 273 s later, and stored again 1 s after the firewall opened.

## IPv4 and IPv6

Seven peers joined three over IPv6, and a client with only IPv4 then found nothing.

| Option | Why not, or why |
|---|---|
| Two addresses in each record | A member with only IPv6 is still out of reach, and every route grows by 18 bytes a peer. |
| The IP version among the rules | Existing networks have none, and a founder that listens everywhere does not know until someone dials it. |
| **The members' own addresses decide** | Chosen. No format changes, and it covers peers that join over loopback too. |

A machine with a private IPv4 and a public IPv6 address still founds a private network. That is most homes, and as a public network
a home would have one subnet and so one storing peer.

## When every peer moves

Five peers that returned at new ports never found each other: each needed standing to sign its new address, and the others' addresses to get standing.

| Option | Why not, or why |
|---|---|
| Sign the new address without standing | A new record overrides an eviction, so a peer that was long away would be a member again without catching up. |
| Take the address that a peer's packets come from, as WireGuard does | Anyone who replays a request could redirect calls, and two peers that have both moved never get a packet from each other. |
| **Pass new addresses on as hints, check them, and forward calls** | Chosen. Standing, leases and copying then see an ordinary restart of every peer. |

Three things failed on the way. A peer that stopped asking once it was whole could be left with one witness to its new address,
and it needs two. On a public network, movers that went as soon as the last was in the table left more old seats than the
baseline could shed, and ended split for good; each now waits until the last one's old seat is dropped. And a census credited a vote to the first seat with
the voter's key, which for a mover was the old one.

A fourth showed as a test that failed in 23% of 600 runs: five of five moved, stored again, and 10 s later all were cut off for a day. Each mover starts as a borrower, and
the last one with a baseline of its own had left while the other four still borrowed. The first guess, a gate that rations its slots after re-forming, was wrong. There were two causes.

| Cause | Fix | Failures with the fixes so far |
|---|---|--:|
| A mover waited for the last one's old seat to be dropped, but not for anyone to be left to lend. | It waits for that too. | 0 of 300 |
| A borrower ended its census at four votes of six. That is enough to borrow, but not to enrol if one is a returning peer's, so two of those could keep each other borrowing for good. With the first fix alone, six movers would then wait for ever. | It gives the last voters a moment more. | 0 of 600 |

## Wrong guesses

A peer behind a simulated router took 47 s to more than 200 s to follow a new address. The fault was the test's: it still delivered
packets for the old address, which kept the NAT's old entries alive. With that gone the peer moved in 8 s.

A peer at first preferred the address at which it was last seen, as it always had. The first test with a founder on several
subnets showed it moving twice in 20 ms, and taking another peer's place. It now keeps an address for as long as that works.

Replaced by [a quorum that spans two machines](../decisions/quorum-of-two-machines.md).

# Three peers on one machine were a whole quorum

Open. The fix below was built and passed its own tests, but is not in the product: it has had no full run, and would break networks that are started on one LAN address.

**Found by** reading the operator's guide, whose only guard was its advice, and then shown in virtual time.

**How it showed.** Three peers at one address of a private network called a post saved, though one disk had all of its copies.

**Cause.** There a place follows from the key alone.

**Fix.** A newcomer takes no place if two members are at its own address, and that is one of its machine's interfaces. It says `machine_shared`, and serves as a client.
Newcomers take turns, so five that start together end with two members too. Loopback is exempt, and `--shared-machine` is for trials across machines.

| Option | Why not |
|---|---|
| Writers count an address once | Several machines behind one router have one address. A set with three members there would save nothing. |
| A third member resigns | A network on one or two machines would lose its majority at the upgrade. |

**Cost.** Whoever starts over two new storing peers at one LAN address now needs the flag.

**What is left.** Members that are in already, or come back after a third has joined (`TestKnownBugThreeMembersOnOneMachineSaveAPost`). And peers at several addresses of one machine, or behind a router's forwarded ports, look like several machines.

**Test.** `TestOnlyTwoPeersOfOneMachineStore`.

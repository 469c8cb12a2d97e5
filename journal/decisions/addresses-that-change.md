# Five ways in which a new address left a peer stuck

**Found by** independent, model-run tests on real processes. Each has a test in virtual time that failed before its fix.

| How it showed | Cause | Fix |
|---|---|---|
| A client flagged every search after three of five members had changed subnets. | Each mover was a contact twice, and the dead address hid the live one. | One contact for each key. |
| A killed client never joined again after all machines were replaced. | Its contacts were saved only every ten minutes. | A new contact wakes the saver, which writes small tables at once. |
| A laptop that woke behind a symmetric NAT stayed `catching_up`. | A test took two peers that agreed on its address, unless it had just restarted. | Any two that see it elsewhere do. The exception for restarts is gone. |
| Two of three movers, or three of four, stopped the network. | A new address took two witnesses if the table had three members, and each mover reached one. | The answers to the last census decide that, and not the table. |
| Friends of a founder whose LAN had joined first said "ready", and found nothing. | They reached the founder by its forwarded port, and every route named private addresses. | The seed sends them on to a member's listed address, as it does for another IP version. They then say `other_addresses`. |

## Rejected

**Believing any one peer that repeats a sighting.** It is the simplest rule, but one liar could then start tests at will, and offer its proxy as the address.

**Having the joiner work out that it is kept outside,** from members that do not answer. That took a second state, and a second way to greet the seed again.

**Private addresses as a realm of their own.** A machine that joins a public network through a neighbour's LAN address would be sent to the public one, which many routers do not let it reach.

**Opening a LAN's network by `--advertise` on the founder alone,** with outside visitors arranging its test. On real processes, with a router that lets the LAN reach its public address,
all seven peers answered whole within 50 s. Without that, the founder moved out of its two fellows' reach, both resigned, and a network that had worked saved nothing from then on.
So the status advises a VPN or a new network, and the manual gives the condition for opening one.

**Tests.** `clients_test.go`, `routers_test.go` and `fewmovers_test.go` in `internal/node/tests/addresses`.

# Homes and idle phones

## Mapping the port

With routers left as they are, 1 of 24 devices stored.

`libp2p/go-nat` would have been one call. But it asks for a random outer port, ignores the port that NAT-PMP grants, and never removes such a mapping.
The peer uses the two libraries beneath it, `goupnp` and `go-nat-pmp`, and asks for its own port. PCP is left out.

A router is asked only once a peer on a public address has seen this one at an address that is not its machine's. So no local network or test ever asks one.
The price is that a founder, whom nobody has seen, must still forward its port by hand.

The first version looked only for version 1 of the UPnP service, and Debian's miniupnpd mapped nothing for it. With version 2 as well, twelve devices behind twelve routers all store within 9 s.

## Resting

An idle client pinged a contact every 8 s. Pinging more rarely would let the tokens of a full-size table lapse, so it saves the pings up instead.

The first version rested with any number of contacts. Clients of networks of three and five were then stranded when every member was replaced within one rest. A client with fewer than eight contacts now stays awake.

A NAT may give a rested client another port, which voids its tokens. Its searches then take two round trips, since no contact starts a read. Binding tokens to the address alone would avoid that, but would let a neighbour behind the same carrier NAT aim pages at it.

## A small MTU

| Option | Why not, or the result |
|---|---|
| Smaller pieces for all | More packets for everyone, and only as far as the next smaller path. |
| Halving datagrams once large ones go missing | A second, unauthenticated reassembly, and a detector that overload would set off. |
| **Letting routers fragment** | One socket option. A page crosses an MTU of 600 whose routers send no ICMP. A path that drops large packets whatever their flags still loses it. |

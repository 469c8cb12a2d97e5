package shard

import "github.com/murmur-search/murmur/internal/ring"

// Authors' claims are kept at a fixed number of places, the gates, so that every storing peer can know who signs at each.
const (
	gateBits = 8
	// Gates is their number. With fewer, each would be busier, and with more a replica would seldom see one twice.
	Gates = 1 << gateBits
	// A gate's authors lie within these low bits of its position. That is well under a gap between
	// members, and yet too many for anyone to find a key that shares another's slots.
	gateWidthBits = 44
)

// GateAt returns the position of the nth gate.
func GateAt(n int) ring.Position { return ring.Position(n) << (64 - gateBits) }

// GateOf returns the position of the gate that holds an author's claims, given any of the author's shards.
func GateOf(author Shard) ring.Position { return GateAt(int(author.Home >> (64 - gateBits))) }

func atGate(author Shard) Shard {
	return Shard{Home: GateOf(author) | author.Home&(1<<gateWidthBits-1)}
}

package shard

import (
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// Authors' claims are kept at a fixed number of places, the gates, so that every storing peer can know who signs at each.
const (
	gateBits = 8
	// Gates is their number. With fewer, each would be busier, and with more a replica would seldom see one twice.
	Gates = 1 << gateBits
	// A gate's authors lie within these low bits of its position. That is well under a gap between
	// members. Anyone can find two keys that share them, and so a shard, but each key has its own slots.
	gateWidthBits = 44
)

// GateAt returns the position of the nth gate.
func GateAt(n int) ring.Position { return ring.Position(n) << (64 - gateBits) }

// GateOf returns the position of the gate that holds an author's claims, given any of the author's shards.
func GateOf(author Shard) ring.Position { return GateAt(int(author.Home >> (64 - gateBits))) }

func atGate(author Shard) Shard {
	return Shard{Home: GateOf(author) | author.Home&(1<<gateWidthBits-1)}
}

// Bars reports whether the claim with some author and ID, in the same shard, keeps a claim from its slot. The same
// author's does if it is for another record. Another's does only if it has the same ID, since one of the two is kept.
func Bars(author posting.Key, id posting.ID, claim *posting.Record) bool {
	if author != claim.Author {
		return id == claim.ID
	}
	return id.Slot() == claim.ID.Slot() && id != claim.ID
}

// Rivals reports whether raw proves that another claim bars this one.
func Rivals(v *posting.Verifier, claim *posting.Record, raw []byte) bool {
	other, err := posting.Parse(raw)
	return err == nil && other.Kind == posting.Claim && Author(other.Author, Claims) == Author(claim.Author, Claims) &&
		Bars(other.Author, other.ID, claim) && v.Verify(other) == nil
}

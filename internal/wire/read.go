package wire

import (
	"encoding/binary"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
)

// Bounds of a Page. A replica that reaches one raises the page's floor.
const (
	MaxPageBytes     = 24 << 10
	MaxPageMarks     = 1024
	MaxPageHandovers = 512
	// FewShadows is the number of shadows that a page gives in full without being asked.
	FewShadows = 3
)

// Read asks for a shard's newest matches with Low <= ID <= High.
type Read struct {
	_         struct{} `cbor:",toarray"`
	Shard     shard.Shard
	Filter    shard.Filter
	Low, High posting.ID
	// Limit 0 asks only for the hand-overs, the number of records, and where they lie.
	Limit uint8
	// Extra asks for references to this many more, so that a page which is a few posts ahead of the
	// others still reaches as far down as they do.
	Extra uint8
	// Brief asks for references instead of records, and Have does so for just those that it lists.
	Brief bool
	Have  []Ref
	// Proofs asks for every shadow in full.
	Proofs bool
	// Relaying says that the page is for a relay, which serves many readers with it.
	Relaying bool
	Role     Role
	// Handovers, if not 0, is the most that the page should list.
	Handovers uint8
}

// Role is what a peer is asked for a page as.
type Role uint8

// The roles in a Read.
const (
	AsReplica Role = iota
	// AsRelay: one of a hot query's tree.
	AsRelay
	// AsContact: it searches for the reader, as any reader would.
	AsContact
)

// Page is everything that matters to a Read from its High down to Floor. Besides matches it gives
// shadows: the tombstones and non-matching profiles, which may supersede what another page shows.
type Page struct {
	_       struct{} `cbor:",toarray"`
	Records [][]byte
	// Refs stand for matches that are not in Records.
	Refs []Ref
	// Marks stand for shadows that are not in Records.
	Marks     []Mark
	Handovers []shard.Handover
	Floor     posting.ID
	// Scanned is the number of records looked at.
	Scanned uint32
	// AgeMS is how long ago the page was last known to be complete.
	AgeMS   uint32
	Partial bool
	// Responders are the replicas that a relay's page came from.
	Responders []transport.ID
	// Since and Vacant are those of the shard's Outline, in the answer to a Limit of 0.
	Since, Vacant uint64
}

// Ref names one version of a record: its order, then half of its sum.
type Ref [16]byte

// RefOf returns the reference to a record.
func RefOf(id posting.ID, sum posting.Sum) (ref Ref) {
	copy(ref[:8], id[:])
	copy(ref[8:], sum[:])
	return ref
}

// Order is the order of the record.
func (r Ref) Order() uint64 { return binary.BigEndian.Uint64(r[:]) }

// Mark hints that a record with some ID is superseded. A reader acts only on the proof.
type Mark uint32

// MarkOf returns the mark for an ID.
func MarkOf(id posting.ID) Mark { return Mark(binary.BigEndian.Uint32(id[len(id)-4:])) }

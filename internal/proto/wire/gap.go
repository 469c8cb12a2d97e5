package wire

// GapKind says why a shard may lack posts, the mildest first.
type GapKind uint8

// The kinds of gap.
const (
	NoGap GapKind = iota
	// GapAccepted is a loss that the operators have accepted.
	GapAccepted
	// GapLost means that the range has stopped waiting for the members that may hold those posts.
	GapLost
	// GapUnreachable means that it still waits for them.
	GapUnreachable
	// GapKinds is their number.
	GapKinds
)

// Gap is what a shard may lack: posts, and tombstones of posts, that are dated up to a Unix time.
type Gap struct {
	Until int64   `cbor:"1,keyasint,omitzero"`
	Kind  GapKind `cbor:"2,keyasint,omitzero"`
}

// IsUndated reports whether the page may lack posts of any date.
func (p *Page) IsUndated() bool { return p.Partial && p.Gap.Kind != GapUnreachable }

// MayLack reports whether the page must not stand for its shard without its gap.
func (p *Page) MayLack() bool { return p.Partial || p.Gap.Kind > GapAccepted }

// AllBut returns the completeness of a listing that enough holders have vouched for, with the gap that they name.
func AllBut(gap Gap) Completeness { return Completeness{known: true, gap: gap} }

// HasLoss reports whether a copy has stopped waiting for something that it lacks. Other shards may still show that.
func (c Completeness) HasLoss() bool { return !c.Waits() && !c.IsWhole() }

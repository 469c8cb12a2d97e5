package wire

import (
	"time"

	"github.com/murmur-search/murmur/internal/dht/lease"
)

// Completeness is how much of a range's past a copy holds: all of it, all after a date, or an unknown part.
// Its zero is unknown.
type Completeness struct {
	known bool
	gap   Gap
	// doubted tells a flagged answer from none.
	doubted bool
}

// InDoubt is that of an answer which may lack anything.
func InDoubt() Completeness { return Completeness{doubted: true} }

// IsAnswered reports whether a quorum has answered, flagged or not.
func (c Completeness) IsAnswered() bool { return c.known || c.doubted }

// CompletenessOf returns what a history shows of a copy that has a lease.
func CompletenessOf(h *lease.History) Completeness {
	var lostUntil int64
	if h.Loss.Stands() {
		lostUntil = h.Loss.Until
	}
	switch until := h.GapUntil(); {
	case h.Partial() && until != 0:
		return Completeness{known: true, gap: Gap{Until: max(lostUntil, until), Kind: GapUnreachable}}
	case h.Partial() || !h.Rooted:
		return Completeness{}
	case lostUntil == 0:
		return Completeness{known: true}
	case h.Loss.State == lease.Accepted:
		return Completeness{known: true, gap: Gap{Until: lostUntil, Kind: GapAccepted}}
	}
	return Completeness{known: true, gap: Gap{Until: lostUntil, Kind: GapLost}}
}

// IsWhole reports whether the copy lacks no saved write. Only then may it stand in for another.
func (c Completeness) IsWhole() bool { return c.known && c.gap.Kind == NoGap }

// IsWholeFrom reports whether it waits for nobody, and lacks no saved write that is dated at a time or later.
func (c Completeness) IsWholeFrom(t time.Time) bool {
	return c.IsWhole() || !c.Waits() && c.gap.Until < t.Unix()
}

// Waits reports whether what it lacks may yet be brought or saved by others. A copy that has stopped waiting
// goes on with a loss, so the opposite is not IsWhole.
func (c Completeness) Waits() bool { return !c.known || c.gap.Kind == GapUnreachable }

// Gap returns what it lacks, if that has a date.
func (c Completeness) Gap() Gap { return c.gap }

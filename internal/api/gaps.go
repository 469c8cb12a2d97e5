package api

import (
	"slices"
	"time"
)

// GapKind says why a shard may lack posts up to a date.
type GapKind string

// The kinds of gap.
const (
	GapUnreachable GapKind = "unreachable" // members that may hold them are out of reach, and are waited for
	GapLost        GapKind = "lost"        // those have not returned within a day
	GapAccepted    GapKind = "accepted"    // the operators have accepted that, so it makes no answer partial
)

// MarkLosses makes an answer partial if one of its shards has a loss that nobody has accepted.
func (a *Answer[T]) MarkLosses() {
	if !a.Partial && slices.ContainsFunc(a.Shards, func(s ShardAnswer) bool { return s.Gap == GapLost }) {
		a.Partial, a.Lost = true, true
	}
}

// Unsettled reports whether the answer is partial, and asking again may give a better one.
func (a *Answer[T]) Unsettled() bool { return a.Partial && !a.Lost }

// Gap returns the latest date up to which one of its shards may lack posts, and the gravest reason, or none.
func (a *Answer[T]) Gap() (until time.Time, kind GapKind) {
	kinds := []GapKind{"", GapAccepted, GapLost, GapUnreachable}
	for _, s := range a.Shards {
		if s.GapUntil.After(until) {
			until = s.GapUntil
		}
		if slices.Index(kinds, s.Gap) > slices.Index(kinds, kind) {
			kind = s.Gap
		}
	}
	return until, kind
}

// IsPartial returns Partial, for code that takes answers of any kind.
func (a Answer[T]) IsPartial() bool { return a.Partial }

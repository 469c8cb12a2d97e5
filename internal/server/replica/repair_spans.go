package replica

import (
	"math"
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

type span = wire.Span

// spans is a set of positions, as disjoint spans in ascending order. Its methods return new sets.
type spans []span

func spansOf(arc ring.Arc) spans {
	if first := arc.From + 1; first > arc.To {
		return spans{{Hi: arc.To}, {Lo: first, Hi: math.MaxUint64}}
	}
	return spans{{Lo: arc.From + 1, Hi: arc.To}}
}

func contains(s span, p ring.Position) bool { return s.Lo <= p && p <= s.Hi }

func overlap(a, b span) (span, bool) {
	both := span{Lo: max(a.Lo, b.Lo), Hi: min(a.Hi, b.Hi)}
	return both, both.Lo <= both.Hi
}

func (set spans) overlaps(s span) bool {
	return slices.ContainsFunc(set, func(own span) bool { return own.Lo <= s.Hi && s.Lo <= own.Hi })
}

func (set spans) minus(cuts ...span) spans {
	for _, cut := range cuts {
		var rest spans
		for _, s := range set {
			if _, hit := overlap(s, cut); !hit {
				rest = append(rest, s)
				continue
			}
			if s.Lo < cut.Lo {
				rest = append(rest, span{Lo: s.Lo, Hi: cut.Lo - 1})
			}
			if s.Hi > cut.Hi {
				rest = append(rest, span{Lo: cut.Hi + 1, Hi: s.Hi})
			}
		}
		set = rest
	}
	return set
}

func (set spans) plus(more ...span) spans {
	for _, added := range more {
		if added.Lo > added.Hi {
			continue
		}
		var before, after spans
		for _, s := range set {
			switch {
			case s.Hi < added.Lo && s.Hi+1 != added.Lo:
				before = append(before, s)
			case s.Lo > added.Hi && s.Lo-1 != added.Hi:
				after = append(after, s)
			default:
				added = span{Lo: min(s.Lo, added.Lo), Hi: max(s.Hi, added.Hi)}
			}
		}
		set = append(append(before, added), after...)
	}
	return set
}

func (set spans) within(other spans) spans { return set.minus(set.minus(other...)...) }

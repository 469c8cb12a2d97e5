package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// maxArrears bounds the tags that a partner can make us remember. Beyond it, stretches are compared instead.
const maxArrears = 4 * wire.MaxChanges

// arrear is an entry that a partner has listed and that is not here yet.
type arrear struct {
	tag uint64
	dated
}

// arrears are kept from one poll to the next: a partner that is too busy to
// send them must not be made to list them again and again.
type arrears []arrear

// arrearsIn returns the changes in a reply that are not in our own log.
func (l *changelog) arrearsIn(polled *wire.Polled, arc ring.Arc, asked time.Duration) (a arrears) {
	for i, tag := range polled.Changes {
		if !l.has(tag) {
			a = append(a, arrear{tag, dated{polled.Places.At(arc, i), asked}})
		}
	}
	return a
}

// earliest returns the date of the first poll that has listed an entry in a span which is still not in the log, or
// never.
func (a arrears) earliest(s span, log *changelog) time.Duration {
	since := never
	for i := range a {
		if _, hit := overlap(a[i].span, s); hit && a[i].since < since && !log.has(a[i].tag) {
			since = a[i].since
		}
	}
	return since
}

func (a arrears) tags() []uint64 {
	tags := make([]uint64, len(a))
	for i := range a {
		tags[i] = a[i].tag
	}
	return tags
}

func (a arrears) without(others arrears) arrears {
	gone := make(map[arrear]bool, len(others))
	for _, other := range others {
		gone[other] = true
	}
	return slices.DeleteFunc(a, func(own arrear) bool { return gone[own] })
}

// byStretch divides them, and puts the stretches that lack least first. Those can have their leases soonest.
// Those that give way come last.
func (a arrears) byStretch(t *table) (groups []arrears) {
	var stretches []*stretch
	for _, next := range a {
		s := t.at(next.Hi)
		i := slices.Index(stretches, s)
		if i < 0 {
			i, stretches, groups = len(groups), append(stretches, s), append(groups, nil)
		}
		groups[i] = append(groups[i], next)
	}
	order := func(group arrears) int {
		if t.at(group[0].Hi).givesWay() {
			return len(a) + len(group)
		}
		return len(group)
	}
	slices.SortStableFunc(groups, func(a, b arrears) int { return cmp.Compare(order(a), order(b)) })
	return groups
}

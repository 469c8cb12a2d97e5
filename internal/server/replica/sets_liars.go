package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// lieLasts is how long after its last lie nothing that a partner reports is believed.
const lieLasts = time.Minute

var errFalseSet = errors.New("a neighbour lists a set that no view gives")

// noteIfLie marks a partner whose reply no honest peer gives, however slow or busy.
func (p *source) noteIfLie(err error) bool {
	if !errors.Is(err, errNoProgress) && !errors.Is(err, errFalseEntry) && !errors.Is(err, errFalseSet) {
		return false
	}
	if !p.lying() {
		p.log.Debug("caught a neighbour lying", "error", err)
	}
	p.lied.Store(new(time.Now()))
	return true
}

func (p *source) lying() bool {
	lied := p.lied.Load()
	return lied != nil && time.Since(*lied) < lieLasts
}

// checkSets requires the members of every listed set to be in ring order, as every view gives them.
func (r *Replica) checkSets(reported wire.Report) error {
	if slices.ContainsFunc(reported.Sets(), r.outOfOrder) {
		return errFalseSet
	}
	return nil
}

func (r *Replica) outOfOrder(set lease.Set) bool {
	if len(set) == 0 || set.IsPool() {
		return false
	}
	first := r.Rules.Position(set[0])
	last := first
	for _, member := range set[1:] {
		at := r.Rules.Position(member)
		if at-first <= last-first {
			return true
		}
		last = at
	}
	return false
}

// hasWaitedForTheHonest reports whether the stretch has been in need or in doubt for as long as a poll takes.
// Only then may a liar make up a majority, since it may hide what a slower fellow would show.
func (s *stretch) hasWaitedForTheHonest(now time.Duration) bool {
	return now-s.Since > pollTimeout && (!s.Settled() || s.DoubtUntil != 0 || now-s.AsOf > ageing+pollTimeout)
}

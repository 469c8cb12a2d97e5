package plan

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A network is whole with this percentage of its baseline, and cut off without a majority.
	wholePercent, cutOffPercent = 62, 50
	// A whole network drops a silent member from its baseline no sooner than it can evict it, and no
	// later than the end of the next check of standing.
	earliestDrop, latestDrop = 12 * time.Second, 24 * time.Second
	// A peer that starts or returns takes between these two times to be voted in.
	// A newcomer first copies its ranges, so the longer time runs from when it stores.
	earliestEntry, latestEntry = time.Second, 5 * time.Second
)

// Change is a peer that the lab adds to the network, or takes from it.
type Change struct {
	At     time.Duration
	Peer   int
	Joins  bool
	Stores bool          // it is first seen to have caught up
	Until  time.Duration // when a peer that is taken returns; 0 if it never does
}

// life is one identity of a storing peer.
type life struct {
	joins, stores, lost time.Duration
	away                []Span // in order, and apart
	inBaseline          bool
}

// Outnumbered reports whether the changes that the lab made leave no majority of the
// storing peers of the last whole baseline. The survivors cannot tell that from being
// the small side of a cut, so they may refuse writes until the lost are retired. The two results
// differ if that turns on the seconds that the protocol leaves open.
func (p *Plan) Outnumbered(made []Change) (surely, possibly bool) {
	best, worst := p.remnant(made, true), p.remnant(made, false)
	return max(best, worst) <= cutOffPercent, min(best, worst) <= cutOffPercent
}

// remnant returns the percentage of the baseline that is left, if luck is with the survivors or against them.
func (p *Plan) remnant(made []Change, lucky bool) float64 {
	lives := p.lives(made)
	var times []time.Duration
	for _, l := range lives {
		times = append(times, l.joins, l.lost)
		for _, away := range l.away {
			times = append(times, away.From, away.To)
		}
	}
	slices.Sort(times)

	percent := 100.0
	for _, now := range slices.Compact(times) {
		if now == Never {
			break
		}
		answering, total := 0, 0
		for _, l := range lives {
			if percent >= wholePercent {
				l.review(now, lucky)
			}
			if l.inBaseline {
				total++
				if present, _ := l.at(now); present {
					answering++
				}
			}
		}
		if total > 0 {
			percent = float64(100*answering) / float64(total)
		}
	}
	return percent
}

// lives sorts the plan's joins and the changes by the identity that they befell.
func (p *Plan) lives(made []Change) (lives []*life) {
	current := map[int]*life{}
	join := func(peer int, at time.Duration) {
		current[peer] = &life{joins: at, stores: Never, lost: Never}
		if at == 0 {
			current[peer].stores, current[peer].inBaseline = 0, true
		}
		lives = append(lives, current[peer])
	}
	for i, peer := range p.Peers {
		if !peer.Link.NAT {
			join(i, peer.Joins)
		}
	}
	for _, c := range slices.SortedStableFunc(slices.Values(made), func(a, b Change) int { return cmp.Compare(a.At, b.At) }) {
		switch l := current[c.Peer]; {
		case l == nil:
		case c.Joins:
			join(c.Peer, c.At)
		case c.Stores:
			l.stores = min(l.stores, c.At)
		case c.Until == 0:
			l.lost = min(l.lost, c.At)
		case len(l.away) > 0 && c.At <= l.away[len(l.away)-1].To:
			last := &l.away[len(l.away)-1]
			last.To = max(last.To, c.Until)
		default:
			l.away = append(l.away, Span{c.At, c.Until})
		}
	}
	return lives
}

// at reports whether the peer answers at a time, and since when that has been so.
func (l *life) at(now time.Duration) (present bool, since time.Duration) {
	if now < l.joins {
		return false, 0
	}
	since = l.joins
	for _, away := range l.away {
		switch {
		case away.From > min(now, l.lost):
		case away.To > min(now, l.lost):
			return false, away.From
		default:
			since = max(since, away.To)
		}
	}
	if now >= l.lost {
		return false, l.lost
	}
	return true, since
}

// review brings the peer's place in a whole network's baseline up to the moment before now.
func (l *life) review(now time.Duration, lucky bool) {
	present, since := l.at(now - 1)
	enters, drops := max(since, min(l.stores, now))+latestEntry, since+earliestDrop
	if lost := l.lost != Never; lost != lucky {
		enters, drops = since+earliestEntry, since+latestDrop
	}
	switch {
	case present && now >= enters:
		l.inBaseline = true
	case !present && now >= drops:
		l.inBaseline = false
	}
}

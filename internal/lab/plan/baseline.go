package plan

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A network is whole with this percentage of its baseline, and cut off with less than that.
	wholePercent, cutOffPercent = 72, 40
	// A whole network has dropped its lost members from the baseline after this long.
	baselineLag = 30 * time.Second
)

// Change is a peer that the lab adds to the network, or takes from it for good.
type Change struct {
	At    time.Duration
	Peer  int
	Joins bool
}

// Outnumbered reports whether the changes that the lab made leave under 40% of the
// storing peers of the last whole baseline. The survivors cannot tell that from being
// the small side of a cut, so they may refuse writes for a day.
func (p *Plan) Outnumbered(made []Change) bool {
	changes := slices.Clone(made)
	// The baseline is its survivors, and the times at which its other members were lost.
	survivors, losses := map[int]bool{}, []time.Duration{}
	for i, peer := range p.Peers {
		if peer.Joins > 0 {
			changes = append(changes, Change{At: peer.Joins, Peer: i, Joins: true})
		} else if !peer.Link.NAT {
			survivors[i] = true
		}
	}
	slices.SortStableFunc(changes, func(a, b Change) int { return cmp.Compare(a.At, b.At) })

	percent := func() int { return 100 * len(survivors) / (len(survivors) + len(losses)) }
	for _, c := range changes {
		if p.Peers[c.Peer].Link.NAT {
			continue
		}
		whole := percent() >= wholePercent
		if whole {
			losses = slices.DeleteFunc(losses, func(at time.Duration) bool { return c.At-at >= baselineLag })
		}
		switch {
		case c.Joins && whole:
			survivors[c.Peer] = true
		case !c.Joins && survivors[c.Peer]:
			delete(survivors, c.Peer)
			losses = append(losses, c.At)
		}
	}
	return percent() < cutOffPercent
}

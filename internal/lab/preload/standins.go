package preload

import (
	"iter"
	"time"

	"github.com/murmur-search/murmur/internal/lab/plan"
)

const (
	// A stand-in keeps its copy for an hour, which is looked at in so many moments.
	copyKept = time.Hour
	moments  = 60
)

// AddStandIns gives each storing device the copies that it made in the last hour, when sleepers
// before it on the ring brought it among the holders of their ranges.
func (n *Network) AddStandIns(naps func(device int) iter.Seq[plan.Span]) {
	asleep := make([][moments]bool, len(n.members))
	for i, m := range n.members {
		for nap := range naps(n.byID[m.ID]) {
			for moment := range moments {
				if at := -copyKept * time.Duration(moment+1) / moments; nap.From <= at && at < nap.To {
					asleep[i][moment] = true
				}
			}
		}
	}
	for i := range n.members {
		for moment := range moments {
			if !asleep[i][moment] {
				n.deepen(i, func(member int) bool { return asleep[member][moment] })
			}
		}
	}
}

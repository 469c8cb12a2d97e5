package lease

import (
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/ring"
)

// A lease accounts for all that a voter did more than a Term before it, since no report of that can still be in use.
// A set that the voter left by then need not be closed again, and nothing that it forgot by then is missed.

const noHorizon time.Duration = math.MinInt64

// horizon returns the time before which the leases of a group's members account for the voters' past.
func (d *demand) horizon(group []Report) time.Duration {
	horizon := d.heirsHorizon(group)
	if d.leasedAt > 0 && len(group) > 0 && group[0].From == d.self && group[0].anchors(d.in) {
		horizon = max(horizon, d.leasedAt-Term)
	}
	return horizon
}

// heirsHorizon is the horizon on the word of most named replicas, which a voter would take in Entrust.
func (d *demand) heirsHorizon(group []Report) time.Duration {
	asked := make([]time.Duration, 0, ring.Replicas)
	for i := range group {
		if r := &group[i]; !r.VoteOnly && r.leasedWithLeave(d.named) && r.anchors(d.in) {
			asked = append(asked, r.Asked)
		}
	}
	spare := len(asked) - d.named.Replicas().Majority()
	if spare < 0 {
		return noHorizon
	}
	slices.Sort(asked)
	return asked[spare] - 2*Term
}

// informed returns a group's votes. A voter that has forgotten nothing since the horizon knows all that matters.
func informed(group []Report, horizon time.Duration) []Report {
	knows := func(r Report) bool { return r.Began != 0 && r.Began < horizon }
	if !slices.ContainsFunc(group, knows) {
		return group
	}
	group = slices.Clone(group)
	for i := range group {
		group[i].Informed = group[i].Informed || knows(group[i])
	}
	return group
}

package preload

import (
	"slices"

	"github.com/murmur-search/murmur/internal/dht/overlay"
)

// sleeperRosters is how many rosters the sleepers share. Making one signs for every member, so they cannot have one
// each. Dealt out along the ring, those that share one, and so wrongly list each other, are some 50 places apart.
const sleeperRosters = 8

// makeRosters leaves the sleepers out of the tables of all who are awake. A sleeper still takes itself for a member.
func (n *Network) makeRosters() error {
	var awake, napping []overlay.Enrolled
	extra, rosterOf, sleepers := make([][]overlay.Enrolled, 1+sleeperRosters), make([]int, len(n.devices)), 0
	for _, m := range n.members {
		device := n.byID[m.ID]
		enrolled := overlay.Enrolled{Key: n.devices[device].Key, Addr: m.Addr}
		if !n.devices[device].Asleep {
			awake = append(awake, enrolled)
			continue
		}
		own := 1 + sleepers%sleeperRosters
		extra[own], rosterOf[device] = append(extra[own], enrolled), own
		sleepers, napping = sleepers+1, append(napping, enrolled)
	}
	rosters := make([]*overlay.Roster, 1+min(sleepers, sleeperRosters))
	err := Parallel(len(rosters), func(i int) (err error) {
		rosters[i], err = overlay.NewRoster(n.Rules, slices.Concat(awake, extra[i]), napping...)
		return err
	})
	for _, own := range rosterOf {
		n.rosters = append(n.rosters, rosters[own])
	}
	return err
}

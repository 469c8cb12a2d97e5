package run

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
)

// cutter takes the network through the plan's stages.
type cutter struct {
	*runner
	// seated is the peer in each seat, and comeBack ends its present absence.
	seated   []*fleet.Peer
	comeBack []func()
	heals    []func()
	// lostKeys has the key of each seat's peer, once that is gone.
	lostKeys []string
	// sides is the peers on each side that has any.
	sides atomic.Pointer[[][]*fleet.Peer]
}

// runCuts carries out a sequence of cuts under traffic from every side, and then watches the network recover.
func (r *runner) runCuts() {
	stages, first := r.plan.Stages, r.fleet.Ring()
	if len(first) != r.Settings.Peers {
		r.fail("seating the peers", fmt.Errorf("only %d of %d are on the ring", len(first), r.Settings.Peers))
		return
	}
	c := &cutter{runner: r, seated: slices.Concat(first, r.fleet.Peers[len(first):]), comeBack: make([]func(), len(r.fleet.Peers))}
	c.lostKeys = make([]string, len(c.seated))
	c.enter(&plan.Stage{}, &stages[0])
	c.record(&stages[0], stages[1].At)
	crowd := &crowd{cutter: c}
	crowd.start()
	for i := 1; i < len(stages) && r.until(stages[i].At); i++ {
		c.enter(&stages[i-1], &stages[i])
		until := plan.Never
		if i+1 < len(stages) {
			until = stages[i+1].At
		}
		c.record(&stages[i], until)
		if until != plan.Never && until-stages[i].At > sweepGap && r.until(until-sweepTime-check.Deadline) {
			crowd.sweepSides()
		}
	}
	crowd.watchRecovery()
}

func (c *cutter) enter(before, stage *plan.Stage) {
	var (
		sides [plan.Sides][]*fleet.Peer
		addrs [plan.Sides][]netip.AddrPort
	)
	changed, seatOf := []*fleet.Peer{}, map[*fleet.Peer]int{}
	for i, seat := range stage.Seats {
		p := c.seated[i]
		sides[seat.Side], addrs[seat.Side] = append(sides[seat.Side], p), append(addrs[seat.Side], c.fleet.Addr(p.Index))
		if i < len(before.Seats) && before.Seats[i].Presence != seat.Presence {
			changed, seatOf[p] = append(changed, p), i
		}
	}
	// The new cuts come before the old ones heal, so that no packet slips through in between.
	old := c.heals
	c.heals = nil
	for from, blocked := range stage.Blocked {
		for to := range blocked {
			if blocked[to] && len(addrs[from]) > 0 && len(addrs[to]) > 0 {
				c.heals = append(c.heals, c.fleet.Net.CutOneWay(addrs[from], addrs[to]))
			}
		}
	}
	for _, heal := range old {
		heal()
	}
	c.sides.Store(new(slices.DeleteFunc(sides[:], func(side []*fleet.Peer) bool { return len(side) == 0 })))
	fleet.Each(changed, func(p *fleet.Peer) { c.setPresence(seatOf[p], stage.Seats[seatOf[p]].Presence) })
	c.retireSeats(stage.RetiredSeats())
}

// retireSeats gives the word on them to every peer that is awake.
func (c *cutter) retireSeats(seats []int) {
	if len(seats) > 0 {
		c.retire(c.fleet.Select((*fleet.Peer).Awake), func(key string) bool {
			return slices.ContainsFunc(seats, func(seat int) bool { return c.lostKeys[seat] == key })
		})
	}
}

func (c *cutter) setPresence(seat int, presence plan.Presence) {
	if comeBack := c.comeBack[seat]; comeBack != nil {
		defer comeBack()
	}
	switch p := c.seated[seat]; presence {
	case plan.Up:
		c.comeBack[seat] = nil
	case plan.Frozen:
		c.comeBack[seat] = p.Freeze()
	case plan.Asleep:
		c.comeBack[seat] = p.Suspend()
	case plan.Down:
		c.comeBack[seat] = p.Kill()
	case plan.Gone:
		if status, err := p.Status(c.ctx); err == nil {
			c.lostKeys[seat] = status.Peer
		}
		c.leave(p)
	case plan.Retired:
	}
}

var presenceFaults = []string{
	plan.Up: "cut", plan.Frozen: "pause", plan.Asleep: "nap", plan.Down: "kill",
	plan.Gone: "leave", plan.Retired: "leave",
}

// record lists the peers of each side, by what they are doing and in the order of the ring.
func (c *cutter) record(stage *plan.Stage, until time.Duration) {
	if stage.Whole() {
		c.rec.Add(history.Phase{Name: history.Whole, From: c.now(), To: until})
	}
	if until == plan.Never {
		until = 0
	}
	c.recordFault("stage", c.now(), until, stage.Move)
	for side := range plan.Sides {
		for presence, kind := range presenceFaults {
			var peers []*fleet.Peer
			for i, seat := range stage.Seats {
				if seat == (plan.Seat{Side: side, Presence: plan.Presence(presence)}) {
					peers = append(peers, c.seated[i])
				}
			}
			if len(peers) > 0 && !stage.Whole() {
				c.recordFault(kind, c.now(), until, fmt.Sprintf("%d on side %d, blocked to %v", len(peers), side, stage.Blocked[side]), peers...)
			}
		}
	}
}

package run

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

const (
	// ambushLook is short enough to catch a hand-over that only its first replica has.
	ambushLook = 20 * time.Millisecond
	// hostileSpacing keeps two groups of hostile replicas out of one set, with its standbys, while three members are away.
	hostileSpacing = 12
	// newerHalf is less than the time that the newer half of a loaded list spans.
	newerHalf      = 120 * 24 * time.Hour
	relayBehaviour = "false relay"
)

// aim waits for a hand-over to be under way, and turns the fault on its parent or a child.
// It spares the network until each kind that the run needs has begun, and reports false if the traffic ends first.
func (s *strike) aim() bool {
	for s.now() < s.Settings.For-time.Second {
		made := s.lookForHandovers()
		awaited := slices.ContainsFunc(s.Settings.Handovers, func(kind string) bool {
			return !slices.ContainsFunc(made, func(h handover) bool { return h.Width > 0 == (kind == scenario.Lanes) })
		})
		spared := func(h handover) bool { return awaited || !s.underWay(h) || s.Kind == plan.KillChild && h.Width > 0 }
		if targets := slices.DeleteFunc(made, spared); len(targets) > 0 {
			if s.handover = targets[len(targets)-1]; s.now() < s.At+ambushLook { // else it has been waiting for the latest
				s.handover = targets[s.rng.IntN(len(targets))]
			}
			s.target = &s.handover.term.Shard
			if children := s.target.Children(s.handover.Handover); s.Kind == plan.KillChild || s.Kind != plan.Rival && s.rng.IntN(2) == 0 {
				s.target = &children[s.rng.IntN(len(children))]
			}
			s.At = s.now()
			s.Span = min(s.Span, s.Settings.For-s.At)
			return true
		}
		if !s.sleep(ambushLook) {
			break
		}
	}
	return false
}

// plantRival restarts some of a home's replicas in turn, each with a hand-over on its disk that
// overlaps the one under way: the one that it would have made on seeing a few more or fewer posts.
func (s *strike) plantRival() {
	rival := s.handover.Handover
	if rival.Width > 0 {
		rival.Width = 4 * min(rival.Width, 4)
		if rival == s.handover.Handover {
			rival.Width = 4
		}
	} else {
		oldest := rival.Range.Start
		for _, p := range s.replicasOf(*s.target) {
			if orders := recordsOn(p, *s.target, rival.Range, 1); len(orders) > 0 {
				oldest = orders[0]
			}
		}
		rival.Range = shard.RangeAt(oldest, uint8(int(rival.Range.Depth)+[]int{-1, 1, 2}[s.rng.IntN(3)]))
	}
	// No full shard gives up its newest posts.
	if !s.target.Allows(rival) || rival.Width == 0 && rival.Range.Last() > posting.OrderAt(time.Now().Add(-newerHalf)) {
		return
	}
	key, value := (&shard.Entry{Shard: *s.target, Handover: rival}).Encode()
	victims := s.replicas(1 + s.rng.IntN(ring.Replicas-1))
	for _, p := range victims {
		restart := p.Kill()
		if err := p.EditDisk(func(w store.Writer) error { return w.Put(store.Postings, key[:], value) }); !errors.Is(err, store.ErrFull) {
			s.fail("planting a hand-over", err)
		}
		restart()
		what := fmt.Sprintf("depth %d, %d lanes", rival.Range.Depth, rival.Width)
		s.recordFault(string(s.Kind), s.now(), s.now(), what, p)
		s.sleep(s.Span / time.Duration(len(victims)))
	}
}

// placeHostile puts hostile replicas into the set of each busy term's home and at intervals round the
// ring, where they meet its children. The hostile relays are among the twelve that every tree has.
func (r *runner) placeHostile(members func(from ring.Position) []int) {
	s, rng, terms := &r.Settings, r.plan.Rand("hostile places", 0), r.load.BusyTerms()
	if r.Adversary == nil || len(terms) == 0 || s.HostileReplicas+s.HostileRelays == 0 {
		return
	}
	from := func(term string) (peers []*fleet.Peer) {
		for _, i := range members(shard.Word(term).Shard.Home) {
			peers = append(peers, r.fleet.Peers[i])
		}
		return peers
	}
	around := from(terms[rng.IntN(len(terms))])
	places := rng.Perm(ring.Replicas)[:s.HostileReplicas]
	for first := 0; first+hostileSpacing <= len(around); first += hostileSpacing {
		for _, place := range places {
			around[first+place].Behaviour = s.ReplicaBehaviour + " replica"
		}
	}
	before := slices.DeleteFunc(from(terms[len(terms)-1]), func(p *fleet.Peer) bool { return p.Behaviour != "" })
	slices.Reverse(before)
	near := before[:min(len(before), max(hostileSpacing, s.HostileRelays))]
	for _, i := range rng.Perm(len(near))[:min(len(near), s.HostileRelays)] {
		near[i].Behaviour = relayBehaviour
	}
}

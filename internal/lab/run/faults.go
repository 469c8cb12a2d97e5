package run

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// strike is one fault in progress. Each of its methods returns once the fault has healed.
type strike struct {
	*runner
	plan.Fault
	rng *rand.Rand
	// target is the shard whose replicas it strikes, if it is aimed at a hand-over.
	target   *shard.Shard
	handover handover
}

func (s *strike) hit() {
	if len(s.Settings.Handovers) > 0 && !s.aim() {
		return
	}
	switch s.Kind {
	case plan.Rival:
		s.plantRival()
	case plan.KillTwo:
		s.kill(s.replicas(2))
	case plan.KillTwoChanging:
		s.killDuringChange()
	case plan.KillThree, plan.KillChild:
		s.kill(s.replicas(3 + s.rng.IntN(3)))
	case plan.KillHalf:
		s.kill(s.share(0.5))
	case plan.KillFounder:
		s.kill(s.fleet.Select(func(p *fleet.Peer) bool { return p.Index == 0 }))
	case plan.KillPublisher, plan.KillDeleter:
		s.killAuthor()
	case plan.PowerOne:
		s.kill(s.replicas(1))
	case plan.PowerAll:
		s.kill(s.fleet.Peers)
	case plan.PowerGroups, plan.KillGroups:
		s.kill(s.inGroups(s.Groups...))
	case plan.CutGroups:
		s.cutGroups()
	case plan.DiskFull, plan.DiskSlow:
		s.spoilDisks()
	case plan.DiskEmpty, plan.DiskOld:
		s.swapDisk()
	case plan.DiskOldThree:
		s.restoreThree()
	case plan.Pause:
		s.pause()
	case plan.Cut, plan.CutOneWay:
		s.cut()
	case plan.BadPackets:
		s.spoilPackets()
	case plan.ClockWrong, plan.ClockJump:
		s.shiftClocks()
	case plan.Double: // the plan has the newcomers
		s.hold("", nil, func() {})
	}
}

// hold records the fault, and heals it when its time is up.
func (s *strike) hold(detail string, victims []*fleet.Peer, heal func()) {
	s.recordFault(string(s.Kind), s.now(), s.At+s.Span, detail, victims...)
	s.until(s.At + s.Span)
	heal()
}

// silence is hold for a fault whose victims the others cannot reach meanwhile.
func (s *strike) silence(detail string, victims []*fleet.Peer, heal func()) {
	s.noteAway(victims...)
	s.hold(detail, victims, heal)
}

func (s *strike) noteAway(victims ...*fleet.Peer) {
	for _, p := range victims {
		s.changes.add(plan.Change{At: s.now(), Peer: p.Index, Until: max(s.At+s.Span, s.now())})
	}
}

// replicas draws n of the five replicas of its target, or else of a random position.
func (s *strike) replicas(n int) []*fleet.Peer {
	if s.target != nil {
		return s.draw(s.replicasOf(*s.target), n)
	}
	members := s.fleet.Ring()
	if len(members) == 0 {
		return nil
	}
	first := s.rng.IntN(len(members))
	return s.draw(slices.Concat(members[first:], members[:first])[:min(ring.Replicas, len(members))], n)
}

// share draws that share of the peers that are there.
func (s *strike) share(share float64) []*fleet.Peer {
	present := s.fleet.Select(func(p *fleet.Peer) bool { return !p.Gone() && p.Joins < s.now() })
	return s.draw(present, max(1, int(share*float64(len(present)))))
}

func (s *strike) draw(peers []*fleet.Peer, n int) []*fleet.Peer {
	s.rng.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(n, len(peers))]
}

// killAll kills peers at the same moment.
func killAll(victims []*fleet.Peer) (restart func()) {
	restarts := make(chan func(), len(victims))
	fleet.Each(victims, func(p *fleet.Peer) { restarts <- p.Kill() })
	close(restarts)
	return func() {
		for restart := range restarts {
			restart()
		}
	}
}

func (s *strike) kill(victims []*fleet.Peer) {
	// A network of fewer than five can promise nothing.
	if s.ForGood && len(s.fleet.Ring())-len(victims) >= ring.Replicas {
		s.recordFault(string(s.Kind), s.now(), 0, "for good", victims...)
		fleet.Each(victims, s.leave)
		return
	}
	s.silence("", victims, killAll(victims))
}

// killDuringChange puts one replica to sleep, and kills two others while it is being replaced.
func (s *strike) killDuringChange() {
	victims := s.replicas(3)
	if len(victims) == 0 {
		return
	}
	defer victims[0].Suspend()()
	s.recordFault("nap", s.now(), s.At+s.Span, "to start a change of replicas", victims[0])
	s.noteAway(victims[0])
	s.sleep(plan.Between(s.rng, 0, s.Span*2/3))
	s.kill(victims[1:])
	s.until(s.At + s.Span)
}

// killAuthor kills a peer within a few round trips of its starting a publish or a delete.
func (s *strike) killAuthor() {
	c, ok := s.member(s.rng.Uint64())
	if !ok {
		return
	}
	author := s.ownAuthor(s.rng)
	request := workload.Request{Due: s.now(), Author: author, Text: fmt.Sprintf("last words spoken at moment%d before the crash", s.now().Milliseconds())}
	if s.target != nil {
		request.Text += " " + s.handover.term.Name
	}
	if s.Kind == plan.KillPublisher {
		s.requests.Go(func() { c.write(request, time.Time{}) })
	} else if p, ok := c.write(request, time.Time{}); ok {
		s.requests.Go(func() { c.removeFully(p) })
	}
	s.sleep(plan.Between(s.rng, 0, 10*c.peer.Link.Delay+4*fleet.SyncDelay))
	s.kill([]*fleet.Peer{c.peer})
}

// ownAuthor draws one of the authors whose writes fall to this machine.
func (r *runner) ownAuthor(rng *rand.Rand) int {
	machines := r.fleet.Machines()
	return rng.IntN(r.load.Authors()/machines)*machines + r.Machine
}

func (s *strike) spoilDisks() {
	victims, delay := s.replicas(1+s.rng.IntN(3)), plan.Between(s.rng, 100*time.Millisecond, 3*time.Second)
	set := func(full bool, delay time.Duration) {
		for _, p := range victims {
			if disk := p.Disk.(*fleet.MemoryDisk).Device(); s.Kind == plan.DiskFull {
				disk.SetFull(full)
			} else {
				disk.SetSyncDelay(delay)
			}
		}
	}
	set(true, delay)
	detail := ""
	if s.Kind == plan.DiskSlow {
		detail = fmt.Sprintf("%v a sync", delay.Round(time.Millisecond))
	}
	s.hold(detail, victims, func() { set(false, fleet.SyncDelay) })
}

// swapDisk brings a peer back with no disk, or with the one it had a while before.
func (s *strike) swapDisk() {
	for _, p := range s.replicas(1) {
		swap := p.Disk.Wipe
		if s.Kind == plan.DiskOld {
			var ok bool
			if swap, ok = s.backUp(p); !ok {
				return
			}
			s.until(s.At + s.Span - plan.Between(s.rng, 0, s.Span/8))
		}
		restart := p.Kill()
		s.fail("swapping a disk", p.SwapDisk(swap))
		if s.Kind == plan.DiskEmpty && !p.Gone() { // its key went with the disk, so another peer returns
			s.changes.add(plan.Change{At: s.now(), Peer: p.Index}, plan.Change{At: s.At + s.Span, Peer: p.Index, Joins: true})
		}
		s.hold("", []*fleet.Peer{p}, restart)
	}
}

// restoreThree puts three replicas back on old copies of their disks, just after they alone have saved some posts.
func (s *strike) restoreThree() {
	set := s.replicas(ring.Replicas)
	victims, fellows := set[:min(ring.Quorum, len(set))], set[min(ring.Quorum, len(set)):]
	restores := make([]func() error, len(victims))
	for i, p := range victims {
		var ok bool
		if restores[i], ok = s.backUp(p); !ok {
			return
		}
	}
	s.until(s.At + s.Span*3/4)
	s.recordFault("nap", s.now(), s.At+s.Span, "to miss the last posts", fellows...)
	for _, p := range fellows {
		defer p.Suspend()()
	}
	s.until(s.At + s.Span*15/16)
	restart := killAll(victims)
	for i, p := range victims {
		s.fail("swapping a disk", p.SwapDisk(restores[i]))
	}
	s.hold("", victims, restart)
}

// backUp stops a peer for as long as it takes to copy its disk.
func (s *strike) backUp(p *fleet.Peer) (restore func() error, ok bool) {
	restart := p.Kill()
	restore, err := p.Backup()
	restart()
	s.fail("copying a disk", err)
	s.recordFault("restart", s.now(), s.now(), "to copy its disk", p)
	return restore, err == nil
}

func (s *strike) pause() {
	victims := s.replicas(1 + s.rng.IntN(3))
	detail, pause := "frozen", (*fleet.Peer).Freeze
	if s.rng.IntN(2) == 0 {
		detail, pause = "asleep", (*fleet.Peer).Suspend
	}
	for _, p := range victims {
		defer pause(p)()
	}
	s.silence(detail, victims, func() {})
}

// cut separates some of one shard's replicas, or up to half of the peers, from all the others.
func (s *strike) cut() {
	victims := s.replicas(1 + s.rng.IntN(ring.Replicas))
	if s.rng.IntN(2) == 0 {
		victims = s.share(min(0.5, 0.1+0.5*s.rng.Float64()))
	}
	few, rest := s.divide(victims)
	switch {
	case s.Kind == plan.Cut:
		s.silence("", victims, s.fleet.Net.Cut(few, rest))
	case s.rng.IntN(2) == 0:
		s.silence("they are not heard", victims, s.fleet.Net.CutOneWay(few, rest))
	default:
		s.silence("they do not hear", victims, s.fleet.Net.CutOneWay(rest, few))
	}
}

// divide returns the addresses of some peers, and those of all others.
func (s *strike) divide(victims []*fleet.Peer) (few, rest []netip.AddrPort) {
	inside := map[int]bool{}
	for _, p := range victims {
		inside[p.Index] = true
	}
	for i := range s.plan.Peers {
		if inside[i] {
			few = append(few, s.fleet.Addr(i))
		} else {
			rest = append(rest, s.fleet.Addr(i))
		}
	}
	return few, rest
}

func (s *strike) inGroups(groups ...int) []*fleet.Peer {
	return s.fleet.Select(func(p *fleet.Peer) bool { return slices.Contains(groups, s.plan.GroupOf(p.Index)) })
}

// cutGroups leaves each group to itself.
func (s *strike) cutGroups() {
	for _, group := range s.Groups {
		defer s.fleet.Net.Cut(s.divide(s.inGroups(group)))()
	}
	s.silence("", s.inGroups(s.Groups...), func() {})
}

func (s *strike) spoilPackets() {
	victims := s.share(min(1, 0.2+s.rng.Float64()))
	lost, repeated, reordered := 0.3*s.rng.Float64(), 0.3*s.rng.Float64(), 0.5*s.rng.Float64()
	for _, p := range victims {
		link := p.Link
		link.Loss, link.Duplicate, link.Reorder = lost, repeated, reordered
		p.Host.SetLink(link)
		defer p.Host.SetLink(p.Link)
	}
	s.hold(fmt.Sprintf("%.0f%% lost, %.0f%% repeated, %.0f%% reordered", 100*lost, 100*repeated, 100*reordered), victims, func() {})
}

// shiftClocks moves a few wall clocks, and moves them back. With ClockWrong the
// peers restart, so that they never knew the right time.
func (s *strike) shiftClocks() {
	victims := s.replicas(1 + s.rng.IntN(2))
	shifts := []time.Duration{3 * time.Second, 40 * time.Second, time.Hour, 25 * time.Hour, 400 * 24 * time.Hour}
	by := shifts[s.rng.IntN(len(shifts))] * time.Duration(1-2*s.rng.IntN(2))
	restart := func() {}
	if s.Kind == plan.ClockWrong {
		restart = killAll(victims)
	}
	for _, p := range victims {
		p.ShiftClock(by)
		defer p.ShiftClock(-by)
	}
	restart()
	s.hold(fmt.Sprintf("by %v", by), victims, func() {})
}

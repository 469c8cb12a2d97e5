package overlay

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
)

const (
	// mergeRanks is how many neighbours on each side a merge asks.
	mergeRanks = 4
	// mergeWaves bounds how often a merge goes on to the nearer neighbours that it has learnt of.
	mergeWaves = 6
	// informants is how many partners in good standing make a merge certain.
	informants = 2
)

// merged is the result of merging near views after a lapse.
type merged struct {
	asked, answers int
	informed       int // partners in good standing whose tables cover our position
	lacking        int // those of them that do not hold us as a member
}

// vouched reports whether peers that would know of our eviction have answered.
func (m merged) vouched() bool {
	return m.informed >= informants || m.informed > 0 && m.answers == m.asked
}

// merge merges near views with the neighbours in the table, and with those that the wider
// network names for our position. If too few answer it tries the spare peers, since every
// neighbour may be lost.
func (o *Overlay) merge(ctx context.Context, spare ...peerid.Peer) merged {
	var m merged
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	located := make(chan []peerid.Peer, 1)
	if !o.tasks.TryGo(func() { located <- o.locate(ctx) }) {
		return m
	}

	asked := map[peerid.ID]bool{o.id: true}
	var partners []peerid.Peer
	locating := true
	for range mergeWaves {
		o.mu.Lock()
		for _, e := range o.table.around(o.self.Pos, mergeRanks) {
			partners = append(partners, e.Peer)
		}
		o.mu.Unlock()
		partners = slices.DeleteFunc(partners, func(p peerid.Peer) bool {
			before := asked[p.ID]
			asked[p.ID] = true
			return before
		})
		if len(partners) > 0 {
			o.mergeWave(ctx, partners, &m)
			o.awaitCandidates(ctx)
			partners = nil
			continue
		}
		if !locating || m.vouched() {
			break
		}
		var impatient <-chan time.Time
		if m.answers > 0 {
			impatient = time.After(o.grace()) // after a restart of every peer, nobody can answer yet
		}
		select {
		case partners = <-located:
		case <-impatient:
		}
		locating = false
	}
	if m.informed == 0 && len(spare) > 0 {
		// They may be far away, so only those count whose tables cover our position.
		var far merged
		o.mergeWave(ctx, spare, &far)
		m.informed, m.lacking = far.informed, far.lacking
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	if 2*m.lacking > m.informed && m.vouched() {
		o.forgotten()
	}
	return m
}

// forgotten acts on finding, after a lapse, that the others do not hold this peer as a member.
func (o *Overlay) forgotten() {
	if !o.own.member {
		return
	}
	if o.footing.state.Break(); o.wasSplit() {
		o.own.stale = true // only the other side has
		return
	}
	o.log.Info("the network has forgotten this peer, which will catch up")
	o.dropOut()
}

// mergeWave merges with some partners, and waits until it has heard from enough of them.
func (o *Overlay) mergeWave(ctx context.Context, partners []peerid.Peer, m *merged) {
	results := async.FanOut(o.tasks.TryGo, partners, func(p peerid.Peer) *outcome {
		if out, err := o.syncNear(o.ctx, p); err == nil {
			return &out
		}
		return nil
	})
	m.asked += len(partners)
	self, _ := o.Self()
	timer := time.NewTimer(o.patience())
	defer timer.Stop()
	for waiting := len(partners); waiting > 0; waiting-- {
		if m.informed >= informants && 2*waiting < len(partners) {
			return
		}
		select {
		case out := <-results:
			if out == nil {
				continue
			}
			m.answers++
			if out.knows(self.Pos) {
				m.informed++
				m.lacking += btoi(out.lacksUs)
			}
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// locate asks the wider network for the members at our own position.
func (o *Overlay) locate(ctx context.Context) []peerid.Peer {
	ctx, cancel := context.WithTimeout(ctx, 2*o.patience())
	defer cancel()
	o.mu.Lock()
	pos, nobody := o.self.Pos, len(o.candidates(o.self.Pos, false)) == 0
	o.mu.Unlock()
	if nobody {
		return nil
	}
	peers := o.lookUp(ctx, pos)
	return peers[:min(len(peers), mergeRanks)]
}

// revisit finds neighbours that no neighbour knows of, so that two rings cannot last side by side.
func (o *Overlay) revisit() {
	peers := o.locate(o.ctx)
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range peers {
		if o.held(p.ID, o.cfg.Rules.Position(p)) == nil {
			o.syncSoon(p)
		}
	}
}

// anyoneThere is a cheap test for the end of an outage.
func (o *Overlay) anyoneThere(ctx context.Context) bool {
	o.mu.Lock()
	known := o.voters()
	peers := slices.Concat(pick(o.rng, known, 2), o.contacts.sample(o.rng, 1), o.others.seeds)
	few := len(known) <= 1 // a pair goes on without its other half
	visited := o.others.visitedLately(o.clock.Elapsed())
	o.mu.Unlock()
	return few || o.anyAnswers(ctx, peers) || visited
}

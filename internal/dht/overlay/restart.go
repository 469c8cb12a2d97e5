package overlay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

// A disk from the days when the network had one, two or three members is whole by its own baseline, alone or with
// one other. So a restarted peer vouches for nothing until it has merged views with its seeds and with a quorum
// of members, itself included, and has then found a level again.
// The oldest such disk is an empty one, on which a founder begins anew. So that waits for a quorum too.

// seedTime is how long the seeds get to answer after a restart.
const seedTime = 3 * time.Second

// restart is how far a restarted peer has got with that.
type restart struct {
	unconfirmed atomic.Bool // read without the lock
	founding    atomic.Bool // likewise
	seedsMet    bool
	met         []peerid.ID // members that it has merged near views with
}

// Unconfirmed reports whether this peer's standing may rest on an old disk alone.
func (o *Overlay) Unconfirmed() bool {
	return o.restart.unconfirmed.Load() || o.restart.founding.Load()
}

// informed reports whether a census that begins now can confirm the peer.
func (r *restart) informed() bool { return r.seedsMet && len(r.met) == ring.Quorum-1 }

// meetSeeds merges near views with every seed that answers.
func (o *Overlay) meetSeeds() {
	seeds := o.seedAddresses(o.ctx)
	ctx, cancel := context.WithTimeout(o.ctx, seedTime)
	defer cancel()
	var meetings sync.WaitGroup
	for _, addr := range seeds {
		meetings.Go(func() {
			if welcome, err := o.ep.Hello(ctx, addr); err == nil && welcome.Peer.ID != o.id {
				_, _ = o.syncNear(o.ctx, welcome.Peer) // a failure is as good as silence
			}
		})
	}
	meetings.Wait()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.advanceRestart(func(r *restart) { r.seedsMet = true })
}

// noteMerge follows each merge of near views with a member.
func (o *Overlay) noteMerge(with peerid.ID) {
	o.advanceRestart(func(r *restart) { r.met = appendLast(r.met, with, ring.Quorum-1) })
}

func (o *Overlay) advanceRestart(step func(*restart)) {
	r := &o.restart
	before := r.informed()
	if step(r); r.unconfirmed.Load() && r.informed() && !before {
		o.wakeRounds.Raise()
	}
}

// mayConfirm precedes a census, and reports whether that can confirm the peer.
func (o *Overlay) mayConfirm(ctx context.Context) bool {
	if !o.restart.unconfirmed.Load() {
		return false
	}
	o.mu.Lock()
	informed := o.restart.informed()
	if len(o.restart.met) < ring.Quorum-1 && o.level() != standing.CutOff {
		for _, e := range o.table.around(o.self.Pos, mergeRanks) {
			o.syncSoon(e.Peer)
		}
	}
	o.mu.Unlock()
	if informed {
		o.awaitCandidates(ctx)
	}
	return informed
}

// confirm follows such a census. A level that is left from an earlier one does not count.
func (o *Overlay) confirm(c *standing.Census) {
	if state := o.footing.state; o.level() != standing.CutOff && (state.Borrows() || state.ConnectedSince(c.Began()-1)) {
		o.restart.unconfirmed.Store(false)
	}
}

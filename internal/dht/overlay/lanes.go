package overlay

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
)

// Gossip is sent in answer to gossip, so peers that cannot agree would answer each other for ever,
// as fast as their links allow. Each kind of message therefore has one lane to each peer. What
// comes up while the lane is in use goes together, after a pause that grows for as long as more comes.
const (
	firstLanePause = 50 * time.Millisecond
	lastLanePause  = 2 * time.Second
	maxLanes       = 256
)

type lanes map[peerid.Peer]*lane

type lane struct {
	due   bool
	facts []Fact
}

// send has call run in the background, with these facts and any others that are waiting for the
// same peer. What does not fit is left out: a peer that misses facts pulls them later.
func (o *Overlay) send(all lanes, to peerid.Peer, facts []Fact, call func([]Fact)) {
	l := all[to]
	if l == nil {
		l = &lane{}
		if len(all) >= maxLanes || !o.tasks.TryGo(func() { o.runLane(all, to, call) }) {
			return
		}
		all[to] = l
	}
	l.due = true
	for _, f := range facts {
		l.facts = slices.DeleteFunc(l.facts, func(old Fact) bool {
			return old.Record == f.Record && old.Evicted == f.Evicted && len(old.Votes) <= len(f.Votes)
		})
		if len(l.facts) < 2*nearRanks {
			l.facts = append(l.facts, f)
		}
	}
}

func (o *Overlay) runLane(all lanes, to peerid.Peer, call func([]Fact)) {
	for sent := 0; ; sent++ {
		o.mu.Lock()
		l := *all[to]
		if *all[to] = (lane{}); !l.due {
			delete(all, to)
		}
		o.mu.Unlock()
		if !l.due {
			return
		}
		call(l.facts)
		if !async.Sleep(o.ctx, backoff(firstLanePause, lastLanePause, sent)) {
			return
		}
	}
}

package standing

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// reviving is what the overlay keeps for a revival.
type reviving struct {
	blank, asked bool
	adopted      int
	lastVoters   []peerid.Peer
}

func (p *peer) past() Past {
	past := Past{From: p.self.Peer, Blank: p.blank || p.adopted > 0, Adopted: p.adopted}
	for m := range p.Voters() {
		past.Known = append(past.Known, m.Peer)
	}
	if p.blank {
		past.Known = slices.Clone(p.lastVoters)
	}
	past.Known = slices.DeleteFunc(past.Known, func(q peerid.Peer) bool { return slices.Contains(p.told, q.ID) })
	past.Retiring = p.HasYetToRetire(p.told)
	return past
}

func (w *world) searchIfDue(p *peer, out Outcome) {
	if w.level(p) != CutOff {
		p.adopted, p.told = 0, nil
	}
	if out.Deadlocked || p.asked {
		w.search(p)
	} else {
		p.NoDeadlock()
	}
}

// search has a peer ask everyone that anyone knows, in no time.
func (w *world) search(p *peer) {
	found := Pasts{}
	p.asked = false
	for next := []peerid.Peer{p.self.Peer}; len(next) > 0; next = found.Unheard() {
		q := w.byID[next[0].ID]
		if !w.reaches(p, q) || !q.Stuck(w.clock(q).Elapsed) {
			p.NoDeadlock()
			return
		}
		found[q.self.ID] = q.past()
	}
	for id := range found {
		w.byID[id].asked = true
	}
	old := p.State
	switch p.Searched(found, w.clock(p)) {
	case Forgo:
		p.reviving = reviving{blank: true, lastVoters: found[p.self.ID].Known}
		p.State = p.Forgone(w.place, w.clock(p))
	case Adopt:
		p.State, p.reviving = p.Revived(found, w.place, w.clock(p)), reviving{adopted: len(found)}
		w.revived = true
	case Wait:
		return
	}
	p.Succeed(old)
	clear(p.table)
	p.due = w.now.Elapsed // the overlay begins a round at once
}

// loadTable gives a blank peer the table of any that has a level.
func (w *world) loadTable(p *peer) bool {
	for _, q := range w.peers {
		if w.reaches(p, q) && w.level(q) != CutOff && q.table[q] {
			p.table, p.blank = maps.Clone(q.table), false
			w.follow(p)
			return true
		}
	}
	return false
}

func TestWhatASearchCallsFor(t *testing.T) {
	own, blank, retiring := Past{}, Past{Blank: true}, Past{Retiring: true}
	for name, c := range map[string]struct {
		// The searcher comes first.
		pasts         [3]Past
		atOnce, later Revival
	}{
		"all have baselines":             {[...]Past{own, own, own}, Wait, Forgo},
		"a retirement is under way":      {[...]Past{own, own, retiring}, Wait, Wait},
		"one cannot take part in it":     {[...]Past{retiring, retiring, blank}, Wait, Forgo},
		"another has yet to give up":     {[...]Past{blank, blank, own}, Wait, Wait},
		"all have given up":              {[...]Past{blank, blank, blank}, Adopt, Adopt},
		"another has adopted the same":   {[...]Past{blank, blank, {Blank: true, Adopted: 3}}, Adopt, Adopt},
		"another has adopted fewer":      {[...]Past{blank, blank, {Blank: true, Adopted: 2}}, Wait, Wait},
		"what it adopted gives no level": {[...]Past{{Blank: true, Adopted: 3}, blank, blank}, Wait, Forgo},
	} {
		w, found := newWorld(t, 3, 1), Pasts{}
		for i, q := range w.peers {
			c.pasts[i].From, c.pasts[i].Known = q.self.Peer, q.past().Known
			found[q.self.ID] = c.pasts[i]
		}
		atOnce := w.peers[0].Searched(found, w.now)
		w.skip(time.Minute)
		if later := w.peers[0].Searched(found, w.now); atOnce != c.atOnce || later != c.later {
			t.Errorf("%s: step %d at once, and %d later", name, atOnce, later)
		}
	}
}

// Those who left before a revival may hold the only copies of a post.
func TestARevivalForgetsNoAbsentee(t *testing.T) {
	w := newWorld(t, 12, 1)
	since, p, found := w.now.Unix, w.peers[0], Pasts{}
	nap(w.peers[9:], true)
	w.run(2 * time.Minute)
	for _, q := range w.peers[:9] {
		found[q.self.ID] = q.past()
	}
	revived := p.Forgone(w.place, w.now).Revived(found, w.place, w.now)
	if absent := revived.Roll(p.arc, since, w.now).Absent; len(absent) != 11 {
		t.Errorf("it misses %d of the eleven others", len(absent))
	}
}

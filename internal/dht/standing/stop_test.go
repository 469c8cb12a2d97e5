package standing

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// farewell has a peer that began to stop at some moment ask its voters in their order of joining.
func (w *world) farewell(p *peer, since int64, copies ...[]peerid.ID) Verdict {
	f := p.BeginFarewell(since, Duties{Copies: copies}, w.now, w.rng)
	for len(f.Next()) > 0 {
		for _, q := range w.peers {
			if q != p && w.reaches(p, q) && !f.Decided() {
				f.Hear(q.self.Peer, q.Vote(p.self, nil, w.now))
			}
		}
	}
	return f.Verdict()
}

func TestWhoWaitsAmongPeersThatStopOneAfterAnother(t *testing.T) {
	w := newWorld(t, 25, 1)
	for i, p := range w.peers[:17] {
		want := Spared
		switch i {
		case 9, 11:
			if got := w.farewell(p, 1); got != Needed {
				t.Fatalf("stop %d of 25 gets verdict %d", i+1, got)
			}
			w.run(StopPatience)
		case 16:
			want = InVain
		}
		if got := w.farewell(p, 1); got != want {
			t.Fatalf("stop %d gets verdict %d, want %d", i+1, got, want)
		}
		nap([]*peer{p}, true)
		if i == 15 {
			w.run(round)
			w.expect(Whole, w.peers[16:]...)
		}
	}
}

func TestOfPeersThatStopTogetherTheLaterWaits(t *testing.T) {
	w := newWorld(t, 12, 1)
	for i, p := range w.peers[:5] {
		p.stopping = int64(i + 1)
	}
	for i, want := range []Verdict{Spared, Spared, Spared, Spared, Needed} {
		if got := w.farewell(w.peers[i], int64(i+1)); got != want {
			t.Errorf("stop %d gets verdict %d, want %d", i+1, got, want)
		}
	}
}

func TestAStopWaitsForTheOneVoterThatHasYetToDropTheDead(t *testing.T) {
	w := newWorld(t, 10, 1)
	p, laggard := w.peers[3], w.peers[9]
	nap(w.peers[:3], true)
	w.evict(laggard, w.peers[:3]...)
	w.census(laggard)
	laggard.due = w.now.Elapsed + time.Hour
	w.run(StopPatience)
	laggard.until = w.now.Elapsed + Term
	w.expectBaseline(7, p)
	w.expectBaseline(10, laggard)
	if got := w.farewell(p, 1); got != Needed {
		t.Errorf("verdict %d", got)
	}
}

// Seven of eleven are a Whole share, but six of ten are not.
func TestAStopWaitsForVotersThatHaveYetToSeatANewcomer(t *testing.T) {
	w := newWorld(t, 10, 1)
	p := w.peers[3]
	nap(w.peers[:3], true)
	newcomer := w.join(p, 1)[0]
	for _, q := range w.peers[3:] {
		w.admit(q, newcomer)
	}
	w.census(newcomer, p)
	w.expectBaseline(11, p)
	w.expectBaseline(10, w.peers[4:10]...)
	if got := w.farewell(p, 1); got != Needed {
		t.Errorf("verdict %d", got)
	}
	w.run(StopPatience)
	if got := w.farewell(p, 1); got != Spared {
		t.Errorf("later: verdict %d", got)
	}
}

func TestWhoWaitsForItsCopyToBeTakenOver(t *testing.T) {
	for name, c := range map[string]struct {
		size, holders, stoppedBefore, stoppingAfter int
		holds                                       bool
	}{
		"three other copies":                 {size: 12, holders: 3},
		"two other copies":                   {size: 12, holders: 2, holds: true},
		"one of three began to stop earlier": {size: 12, holders: 3, stoppedBefore: 1, holds: true},
		"one of three began to stop later":   {size: 12, holders: 3, stoppingAfter: 1},
		"every member has a copy":            {size: 3, holders: 2},
		"nobody stays":                       {size: 12, holders: 2, stoppingAfter: 11},
	} {
		w := newWorld(t, c.size, 1)
		others := w.peers[1:]
		var holders []peerid.ID
		for _, q := range others[:c.holders] {
			holders = append(holders, q.self.ID)
		}
		for _, q := range others[:c.stoppedBefore] {
			q.stopping = 1
		}
		for _, q := range others[:c.stoppingAfter] {
			q.stopping = 3
		}
		if got := w.farewell(w.peers[0], 2, holders); (got == Holding) != c.holds {
			t.Errorf("%s: verdict %d", name, got)
		}
	}
}

func TestAStopWaitsForNoSuccessorThatIsFull(t *testing.T) {
	for full, want := range map[bool]Verdict{false: Holding, true: InVain} {
		w := newWorld(t, 4, 1)
		p, holders := w.peers[0], []peerid.ID{w.peers[1].self.ID, w.peers[2].self.ID}
		f := p.BeginFarewell(1, Duties{Copies: [][]peerid.ID{holders}}, w.now, w.rng)
		for _, to := range f.Next() {
			vote := w.byID[to.ID].Vote(p.self, nil, w.now)
			vote.Full = full && to.ID == w.peers[3].self.ID
			f.Hear(to, vote)
		}
		if got := f.Verdict(); got != want {
			t.Errorf("full %t: verdict %d", full, got)
		}
	}
}

func TestAPeerThatHasResignedWaitsOnlyWithLastCopies(t *testing.T) {
	w := newWorld(t, 12, 1)
	p := w.peers[0]
	w.evict(p, p)
	if last, none := w.farewell(p, 1, nil), w.farewell(p, 1); last != Holding || none != InVain {
		t.Errorf("verdict %d with a last copy, and %d with none", last, none)
	}
}

func TestFarewellsTellAShutdownFromACut(t *testing.T) {
	w := newWorld(t, 12, 1)
	p := w.peers[0]
	for i, q := range w.peers[1:] {
		if got := p.MostAreStopping(w.now); got != (i >= 5) {
			t.Errorf("after %d farewells: %t", i, got)
		}
		p.NoteFarewell(q.self, w.now)
	}
}

package standing

import (
	"slices"
	"testing"
	"time"
)

func TestAMemberThatWasAwayForADayIsRememberedUntilItHasBeenBackForOne(t *testing.T) {
	w := newWorld(t, 20, 1)
	voter, gone, napper := w.ring[0], w.ring[10], w.ring[15]
	remembers := func(p *peer) bool {
		_, ok := voter.Lost(p.self.ID)
		return ok
	}
	away := func(p *peer, d time.Duration) {
		nap([]*peer{p}, true)
		w.run(2 * time.Minute)
		w.skip(d)
		w.run(time.Minute)
		nap([]*peer{p}, false)
		w.run(2 * time.Minute)
	}
	if away(napper, LongAway-time.Hour); remembers(napper) {
		t.Error("22 hours count as a day")
	}
	away(gone, 30*LostAfter)
	if w.restart(voter); !remembers(gone) {
		t.Error("a month away is forgotten at a restart")
	}

	w.skip(LostAfter)
	if w.run(time.Minute); remembers(gone) {
		t.Error("it is still remembered a day after its return")
	}
}

// Its seat is forgotten by running time, so a memory that went by the date alone would be of an earlier absence, or of none.
func TestADayAwayIsRememberedThoughTheDateIsSetBack(t *testing.T) {
	w := newWorld(t, 20, 1)
	voter, gone := w.ring[0], w.ring[10]
	for absence := range 2 {
		left := w.now.Unix
		nap([]*peer{gone}, true)
		w.run(2 * time.Minute)
		w.skip(LostAfter)
		w.now.Unix -= int64(2 * time.Hour / time.Second)
		w.run(time.Minute)
		if lost, ok := voter.Lost(gone.self.ID); !ok || lost.LeftAt < left {
			t.Errorf("absence %d, from %d on, is remembered as %+v", absence, left, lost)
		}
		nap([]*peer{gone}, false)
		w.run(2 * time.Minute)
	}
}

func TestABorrowerBelongsToTheSideThatLendsToIt(t *testing.T) {
	w := newWorld(t, 12, 1)
	island := slices.Clone(w.peers[:3])
	nap(w.peers[3:], true)
	w.run(time.Minute)
	tell(island, w.peers[3:])
	w.run(time.Minute)
	island = append(island, w.join(island[0], 1)...)
	w.run(time.Minute)
	for _, p := range island {
		if p.Report(w.now.Elapsed).StartedOver == 0 {
			t.Errorf("%v does not know that its side has started over", p)
		}
	}
}

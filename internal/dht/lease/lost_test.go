package lease

import (
	"math/big"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

const lastWrite = 1000

// survivors returns the other peers, a minute after all replicas have died. Those may just have saved lastWrite.
func survivors(saved bool) []voter {
	s := newStory(1)
	s.reforms = true
	s.run(30*time.Second, 0, nil)
	view := s.viewOf(func(i int) bool { return i >= ring.Replicas })
	for i := range s.peers {
		if p := &s.peers[i]; i < ring.Replicas {
			s.side[i], p.writes = 1+i, new(big.Int).SetBit(p.writes, lastWrite, uint(btoi(saved)))
		} else {
			s.views[i] = view
		}
	}
	s.run(time.Minute, Patience, nil)
	return s.peers[ring.Replicas:]
}

// Any rule that keeps the flag for a lost post therefore keeps it where nothing is lost.
func TestSurvivorsCannotTellWhetherTheDeadHadSavedAPost(t *testing.T) {
	if !reflect.DeepEqual(survivors(true), survivors(false)) {
		t.Error("their states differ")
	}
}

func TestALostPostIsFlaggedForGood(t *testing.T) {
	peers := survivors(true)
	heir := peers[0]
	if !heir.Partial() || slices.ContainsFunc(peers, func(p voter) bool { return p.writes.Bit(lastWrite) == 1 }) {
		t.Fatalf("the post is not lost under a flag: %v", &heir.History)
	}
	roll := rollOf(storyPeers).without(span(0, ring.Replicas), noon.Unix(), ring.Replicas)
	aged := heir.Wait(DoubtLasts).GiveUp(roll, noon.Add(DoubtLasts), Lost)
	if aged.Reformed() || aged.Partial() {
		t.Fatal("the range's writes would wait for ever")
	}
	if !aged.Loss.Stands() || aged.Loss.Until < noon.Unix() {
		t.Errorf("a day later answers lack the post, with the mark %+v", aged.Loss)
	}
}

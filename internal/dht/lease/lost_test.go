package lease

import (
	"errors"
	"math/big"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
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

// Any rule that keeps the flag for a lost post therefore keeps it, and the stop of writes, where nothing is lost.
func TestSurvivorsCannotTellWhetherTheDeadHadSavedAPost(t *testing.T) {
	if !reflect.DeepEqual(survivors(true), survivors(false)) {
		t.Error("their states differ")
	}
}

func TestKnownBugALostPostIsFlaggedOnlyForADay(t *testing.T) {
	peers := survivors(true)
	heir := peers[0]
	if !heir.Partial() || slices.ContainsFunc(peers, func(p voter) bool { return p.writes.Bit(lastWrite) == 1 }) {
		t.Fatalf("the post is not lost under a flag: %v", &heir.History)
	}
	aged := heir.Wait(DoubtLasts).Age(noon.Add(DoubtLasts))
	if aged.Reformed() {
		t.Fatal("in a large network the range would never save again")
	}
	knownbug.Always(t, func() error {
		if !aged.Partial() {
			return errors.New("a day later answers lack the post, with no flag")
		}
		return nil
	})
}

package overlay

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/long"
)

func (w *world) dozenMadeUpBy(liar *peer) (ghosts []*peer) {
	for range 12 {
		ghosts = append(ghosts, w.madeUpBy(liar))
	}
	return ghosts
}

func listsAny(p *peer, ghosts []*peer) bool {
	return slices.ContainsFunc(ghosts, func(ghost *peer) bool { return p.Lists(ghost.peer()) })
}

func TestAMadeUpMemberIsListedByNobodyWhoseTableIsFilled(t *testing.T) {
	long.Test(t)
	simulate(t, 34, func(w *world) {
		w.prepared(60, 0)
		liar, others := w.peers[0], slices.Clone(w.peers[1:])
		ghosts := w.dozenMadeUpBy(liar)
		for began := time.Now(); time.Since(began) <= spreadTime; time.Sleep(time.Second) {
			if slices.ContainsFunc(others, func(p *peer) bool { return listsAny(p, ghosts) }) {
				t.Fatal("an address that has answered nobody is listed")
			}
		}
	})
}

// A joiner fills its table on its partners' word.
func TestKnownBugAJoinerListsAMadeUpMemberAtAVictimsAddress(t *testing.T) {
	long.Test(t)
	simulate(t, 34, func(w *world) {
		w.rules.Wide = true // most of a narrow table is near, and so is pinged
		w.prepared(100, 0)
		var ghosts []*peer
		for _, liar := range slices.Clone(w.peers) { // so that it does not matter whom a joiner asks
			ghosts = append(ghosts, w.madeUpBy(liar), w.madeUpBy(liar))
		}
		joiners := w.grow(8, false)
		knownbug.Always(t, func() error {
			for began := time.Now(); time.Since(began) <= spreadTime; time.Sleep(time.Second) {
				if slices.ContainsFunc(joiners, func(p *peer) bool { return listsAny(p, ghosts) }) {
					return errors.New("an address that has answered nobody is listed")
				}
			}
			return nil
		})
	})
}

func TestMadeUpMembersDoNotKeepANewcomerOutOfDistantTables(t *testing.T) {
	long.Test(t)
	simulate(t, 34, func(w *world) {
		w.prepared(60, 0)
		liars, others := slices.Clone(w.peers[:3]), slices.Clone(w.peers[3:])
		newcomer := w.device(false)
		for _, liar := range liars {
			for range 20 {
				w.dozenMadeUpBy(liar)
			}
		}
		time.Sleep(30 * time.Second)
		newcomer.start()
		w.await("the newcomer to be listed", spreadTime, func() error {
			if slices.ContainsFunc(others, func(p *peer) bool { return !p.Lists(newcomer.peer()) }) {
				return errors.New("a table lacks it")
			}
			return nil
		})
	})
}

package overlay

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// Beyond the near view a record is taken on one partner's word, and routes name whoever is listed.
func TestKnownBugAMadeUpMemberIsListedAtAVictimsAddress(t *testing.T) {
	long.Test(t)
	simulate(t, 34, func(w *world) {
		w.prepared(60, 0)
		liar, others := w.peers[0], slices.Clone(w.peers[1:])
		var ghosts []*peer
		for range 12 {
			ghosts = append(ghosts, w.madeUpBy(liar))
		}
		time.Sleep(spreadTime)
		knownbug.Always(t, func() error {
			for _, p := range others {
				if slices.ContainsFunc(ghosts, func(ghost *peer) bool { return p.Lists(ghost.peer()) }) {
					return errors.New("an address that has answered nobody is listed")
				}
			}
			return nil
		})
	})
}

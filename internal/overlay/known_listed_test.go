package overlay

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
)

// Beyond the near view a record is taken on one partner's word, and holders send letters to whoever is listed.
func TestKnownBugAMadeUpMemberIsListedAtAVictimsAddress(t *testing.T) {
	simulate(t, 34, func(w *world) {
		w.prepared(60, 0)
		liar, others := w.peers[0], slices.Clone(w.peers[1:])
		var ghosts []*entry
		liar.mu.Lock()
		for range 12 {
			ghost := w.device(false)
			e := &entry{Record: SignRecord(liar.network, ghost.key, ghost.peer(), 1), pos: w.rules.Position(ghost.peer())}
			ghosts = append(ghosts, e)
			liar.table.put(e)
		}
		liar.tableChanged()
		liar.mu.Unlock()
		time.Sleep(spreadTime)
		knownbug.Always(t, func() error {
			for _, p := range others {
				if slices.ContainsFunc(ghosts, func(e *entry) bool { return p.Lists(e.Peer) }) {
					return errors.New("an address that has answered nobody is listed")
				}
			}
			return nil
		})
	})
}

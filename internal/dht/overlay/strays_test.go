package overlay

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// forgetContacts leaves each peer only the contacts that are on its side, as when the others have been replaced.
func forgetContacts(peers []*peer) {
	for _, p := range peers {
		p.mu.Lock()
		p.contacts.list = slices.DeleteFunc(p.contacts.list, func(c *contact) bool { return p.table.find(c.ID, c.Pos) == nil })
		p.mu.Unlock()
	}
}

func TestSidesThatGaveEachOtherUpMeetWhenTheCutHeals(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		members, apart int
		restart        bool
	}{{14, 7, false}, {14, 7, true}, {20, 3, false}, {24, 12, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			simulate(t, 23, func(w *world) {
				w.prepared(c.members, 0)
				one, other := w.peers[:c.apart], w.peers[c.apart:]
				heal := w.cut(one, other)
				time.Sleep(2 * time.Minute)
				w.retireAllBut(one, one)
				w.retireAllBut(other, other)
				skip(w.peers, standing.LostAfter+time.Hour)
				time.Sleep(3 * time.Minute)
				if err := errors.Join(stand(w.peers, standing.Whole), agreeFully(one), agreeFully(other)); err != nil {
					t.Fatal(err)
				}
				forgetContacts(w.peers)
				if c.restart {
					for _, p := range w.peers {
						p.restartAfter(0)
					}
					time.Sleep(time.Minute)
				}
				heal()
				w.await("one ring", 30*time.Second, func() error { return agreeFully(w.peers) })
			})
		})
	}
}

package overlay

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

func TestFrequentNappersAreNotKeptOutWhileManyAre(t *testing.T) {
	long.Test(t)
	simulate(t, 61, func(w *world) {
		w.prepared(10, 0)
		for range 8 {
			for _, state := range []simnet.State{simnet.Asleep, simnet.Awake} {
				time.Sleep(24 * time.Second)
				for _, p := range w.peers[:5] {
					p.host.SetState(state)
				}
			}
			w.await("all but two to be back", 15*time.Second, func() error {
				if members := len(w.peers[9].View().Members); members < 8 {
					return fmt.Errorf("there are %d members", members)
				}
				return nil
			})
			w.await("all to be whole", 50*time.Second, func() error { return errors.Join(agreeFully(w.peers), stand(w.peers, standing.Whole)) })
		}
	})
}

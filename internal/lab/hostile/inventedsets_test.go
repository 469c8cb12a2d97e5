package hostile

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// passOverStrangers says of each re-formed set that it has passed over peers that do not exist.
func passOverStrangers(armed *atomic.Bool) []trick {
	return []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
		polled, err := c.honest()
		var strangers lease.Set
		for i := range byte(ring.Voters) {
			strangers = append(strangers, peerid.Peer{ID: peerid.ID{1 + i}, Addr: c.self.Addr})
		}
		for i := range polled.Stretches {
			if h := &polled.Stretches[i].History; armed.Load() && h.Reformed() {
				h.Forced = []lease.Set{strangers.AsPool()}
			}
		}
		return polled, err
	})}
}

// saveAfterStandbysLied has a range lose its five replicas. Once it is fenced, new standbys lie for 30 s.
func (w *world) saveAfterStandbysLied(near []*device, liars int) error {
	var armed atomic.Bool
	w.corrupt(near[2*ring.Replicas:][:liars], passOverStrangers(&armed))
	w.start()
	w.publish(1)
	time.Sleep(2 * due)
	for _, d := range near[:ring.Replicas] {
		d.host.Unplug()
	}
	w.saveWithin(fencedWithin)
	armed.Store(true)
	time.Sleep(3 * due)
	armed.Store(false)
	_, err := w.trySaveWithin(fencedWithin)
	return err
}

func TestOneStandbyCannotStopAFencedRange(t *testing.T) {
	inShrunkenNetwork(t, 18, func(w *world, near []*device) { w.check(w.saveAfterStandbysLied(near, 1)) })
}

// Each seconds the other. Nobody could ever fence the members of their set.
func TestTwoStandbysCannotStopAFencedRange(t *testing.T) {
	inShrunkenNetwork(t, 18, func(w *world, near []*device) { w.check(w.saveAfterStandbysLied(near, 2)) })
}

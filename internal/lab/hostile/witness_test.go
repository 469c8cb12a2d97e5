package hostile

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestALiarCaughtInRepairLeavesNoRangeInDoubt(t *testing.T) {
	for name, tricks := range map[string][]trick{"forger": poisonRepair(forgeries()...), "endless summaries": endlessSummaries()} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 14, func(w *world) {
				replicas := w.replicas(wordShard())
				w.corrupt(replicas[:2], tricks)
				w.start()
				saved := w.publish(3)
				time.Sleep(due)
				replicas[2].host.Unplug()
				time.Sleep(3 * due)
				saved = append(w.publish(1), saved...)
				time.Sleep(due)
				w.expect(saved)
			})
		})
	}
}

// forgeThenStall sends each neighbour one forgery, and is too busy for the entries that it lists after that.
func forgeThenStall() []trick {
	var served sync.Map
	stall := func(c fetchCall) (wire.Fetched, error) {
		if _, before := served.Load(c.from.ID); before {
			return wire.Fetched{}, transport.ErrBusy
		}
		fetched, err := c.honest()
		if slices.ContainsFunc(c.request.Tags, c.wares.Contains) {
			served.Store(c.from.ID, true)
		}
		return fetched, err
	}
	forge := poisonRepair(forgeries()[0])
	return append(forge, on(wire.PullMethod, stall), on(wire.FetchMethod, stall))
}

func TestACaughtLiarAndTwoNapsLeaveNoRangeInDoubt(t *testing.T) {
	for name, tricks := range map[string][]trick{
		"forger": poisonRepair(forgeries()...), "endless summaries": endlessSummaries(), "invented sets": lieAboutSets()[1:],
		"a forger that then is busy": forgeThenStall(),
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 14, func(w *world) {
				replicas := w.replicas(wordShard())
				w.corrupt(replicas[:1], tricks)
				w.start()
				saved := w.publish(3)
				time.Sleep(due)
				for _, d := range replicas[1:3] {
					d.host.SetState(simnet.Asleep)
				}
				time.Sleep(2 * due)
				saved = append(w.publish(1), saved...)
				time.Sleep(due)
				w.expect(saved)
			})
		})
	}
}

// These sets are in ring order, so nothing proves them false.
func TestInventedSetsDoNotProlongADoubt(t *testing.T) {
	simulate(t, 14, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:1], []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
			polled, err := c.honest()
			for i := range polled.Stretches {
				dead := lease.Set{{ID: peerid.ID(c.noise(len(c.self.ID))), Addr: c.self.Addr}}
				history := &polled.Stretches[i].History
				history.Owed, history.DoubtUntil = []lease.Set{dead}, time.Now().Add(lease.DoubtLasts).Unix()
			}
			return polled, err
		})})
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		for _, d := range replicas[1:3] {
			d.host.SetState(simnet.Asleep)
		}
		time.Sleep(90 * time.Second)
		w.expect(saved) // the set has re-formed, and its roll call has reached all but two
		replicas[1].host.SetState(simnet.Awake)
		time.Sleep(time.Minute)
		w.expect(saved)
	})
}

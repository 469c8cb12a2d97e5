package hostile

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestKnownBugAGatesReplicaWastesItsShareOfTheLoans(t *testing.T) {
	simulate(t, apart, func(w *world) { knownbug.Always(w.T, func() error { return w.lendBesideLiars(1) }) })
}

func TestAnHonestGateLendsEverySlotOfAPeriod(t *testing.T) {
	simulate(t, apart, func(w *world) { w.check(w.lendBesideLiars(0)) })
}

// lendBesideLiars has more posts wait for a late term than a period has slots.
func (w *world) lendBesideLiars(liars int) error {
	w.rules.Rate, w.rules.Period = ring.Replicas, time.Minute
	w.barVisits(always)
	w.plantFirstRelease(20, 0)
	w.corrupt(w.replicas(w.writersGate())[:liars], shun(transport.ErrBusy, always, wire.LendMethod.Code))
	w.start()
	var found [3][]string
	for i := range found {
		w.sleepToNextPeriod(0)
		found[i], _ = w.search(w.reader, "obrien")
	}
	if lent := len(found[2]) - len(found[1]); lent < ring.Replicas-liars {
		w.Fatalf("only %d slots were lent", lent)
	} else if lent < ring.Replicas {
		return errors.New("a slot has lapsed while posts waited for it")
	}
	return nil
}

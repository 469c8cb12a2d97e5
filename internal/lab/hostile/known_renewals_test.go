package hostile

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The rate counts arrival at the gate, and a renewal is free.
func TestKnownBugRenewedAdmissionsAreDeliveredAllAtOnce(t *testing.T) {
	const periods = 4
	simulate(t, 16, func(w *world) {
		w.rules.Period = time.Minute
		a, hoard := w.startCheat(0), map[*posting.Record]wire.Admission{}
		for range periods {
			w.sleepToNextPeriod(-due)
			for post, former := range hoard {
				hoard[post] = a.renew(w.ctx, post, &former)
			}
			for slot := (posting.Slot{Period: a.period()}); slot.Number < rate; slot.Number++ {
				post := a.post(time.Now(), word)
				hoard[post] = a.claim(w.ctx, post, wire.Admission{Slot: slot, Checked: true}, a.gateReplicas(w.ctx))
			}
		}
		knownbug.Always(w.T, func() error {
			for post, admission := range hoard {
				if !a.write(w.ctx, wordShard(), post, admission) {
					return nil
				}
			}
			return fmt.Errorf("%d posts got in at once, at a rate of %d", len(hoard), rate)
		})
	})
}

package clock

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// Five of the seven on its side agree. It hears the same whether the five beyond the cut agree with those or not.
func TestKnownBugAPeerThatStartsInASplitGoesByItsSidesClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDevice(0)
		d.Expect(12)
		for i, off := range []time.Duration{0, 0, time.Hour, time.Hour, time.Hour, time.Hour, time.Hour} {
			d.Observe([32]byte{byte(i)}, standing.Split, time.Now().Add(off), 0, 0)
		}
		knownbug.Always(t, func() error {
			if off := time.Until(d.Now()); d.Confirmed() && off != 0 {
				return fmt.Errorf("a time that is off by %v is confirmed", off)
			}
			return nil
		})
	})
}

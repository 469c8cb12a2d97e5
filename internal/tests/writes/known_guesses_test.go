package writes_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Each device reads the post before the other has written.
func TestKnownBugTheEarlierOfTwoEditsThatCrossWinsByAClockThatARestartPutRight(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		var stalled atomic.Bool
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			if _, isWrite := request.(wire.Request[wire.Write]); isWrite && stalled.Load() {
				return nil, transport.ErrSilent
			}
			return next()
		})
		r := editOnBoth(w, 2*time.Minute, false)
		time.Sleep(2 * time.Minute)
		r.ahead.Store(0)
		r.restartPhone()
		stalled.Store(true)
		r.arrive(true)
		stalled.Store(false)
		text, pending := r.arrive(true)
		knownbug.Always(t, func() error {
			if text != "ferry later" && len(pending)+len(Must(r.laptop.Pending(w.Ctx))) == 0 {
				return errors.New("the earlier edit has won, and nothing is held")
			}
			return nil
		})
	})
}

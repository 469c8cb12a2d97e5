package purges_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// gatesThatStall returns a switch that has every gate ignore claims.
func gatesThatStall(w *World) *atomic.Bool {
	var stalled atomic.Bool
	w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
		if admit, is := request.(wire.Request[wire.Admit]); is && admit.Body.Claim != nil && stalled.Load() {
			return nil, transport.ErrSilent
		}
		return next()
	})
	return &stalled
}

func TestAStallHoldsNoPostForAPurgeThatHadEnded(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		stalled := gatesThatStall(w)
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		for _, stall := range []time.Duration{time.Second, 15 * time.Second} {
			w.Purge(laptop, api.Purge{All: true})
			stalled.Store(true)
			post := w.Pend(phone, api.Draft{Text: "fresh"})
			time.Sleep(stall)
			stalled.Store(false)
			w.ExpectHeld(phone)
			w.ExpectShown("fresh", post)
		}
	})
}

func TestAPurgeDuringAStallHoldsThePostWhateverItsClock(t *testing.T) {
	for _, ahead := range []time.Duration{0, -time.Hour} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			InWorld(t, 6, 100, func(_ *testing.T, w *World) {
				stalled := gatesThatStall(w)
				phone := w.Phone()
				laptop := w.LaptopOf(phone)
				w.RestartOffline(laptop, ahead)
				stalled.Store(true)
				w.Pend(phone, api.Draft{Text: "regret"})
				Offline(laptop, false)
				w.Eventually("the laptop has joined", func() bool { return Must(laptop.Status(w.Ctx)).Ready })
				w.Purge(laptop, api.Purge{All: true})
				stalled.Store(false)
				w.ExpectHeld(phone, api.ByPurge)
				w.ExpectShown("regret")
			})
		})
	}
}

func TestAnAppsPurgeTakesAPostThatIsDatedAhead(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		app := App(w.Phone())
		Must(app.Publish(w.Ctx, api.Draft{Text: "farewell"}))
		Must(app.Publish(w.Ctx, api.Draft{Text: "farewell", Time: time.Now().Add(900 * time.Millisecond)}))
		w.Purge(app, api.Purge{All: true})
		time.Sleep(Due)
		w.ExpectShown("farewell")
	})
}

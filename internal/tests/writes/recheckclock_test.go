package writes_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAFastClockWhileOfflinePutsNoRecheckOff(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, 30 * 24 * time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			InWorld(t, 5, 100, func(t *testing.T, w *World) {
				var looked atomic.Bool
				w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
					if offer, ok := request.(wire.Request[wire.Offer]); ok && offer.Body.Insists {
						looked.Store(true)
					}
					return next()
				})
				phone := w.Phone()
				w.Save(phone, api.Draft{Text: "tram"})
				time.Sleep(Due)
				w.RestartOffline(phone, ahead)
				time.Sleep(2 * Due)
				looked.Store(false)
				w.RestartOffline(phone, 0)
				Offline(phone, false)
				if time.Sleep(2 * time.Minute); !looked.Load() {
					t.Fatal("the look after a minute was not made")
				}
			})
		})
	}
}

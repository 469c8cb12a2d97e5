package purges_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// The phone sees a purge of an hour before its post, so it must hold a post for that too.
func TestAPostIsHeldForAPurgeOfWhileTheNetworksTimeWasBack(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		members, phone := slices.Clone(w.Peers), w.Phone()
		laptop := w.LaptopOf(phone)
		setClocks := func(ahead time.Duration) {
			others := append(slices.Clone(members), laptop)
			for _, p := range others {
				w.Kill(p)
			}
			for _, p := range others {
				w.Tune = func(cfg *node.Config) {
					cfg.ClientOnly, cfg.Wall = p == laptop, func() time.Time { return time.Now().Add(ahead) }
				}
				w.Start(p)
			}
			time.Sleep(time.Minute)
		}
		Offline(phone, true)
		w.Pend(phone, api.Draft{Text: "regret"})
		setClocks(-time.Hour)
		w.Purge(laptop, api.Purge{All: true})
		setClocks(0)
		Offline(phone, false)
		w.ExpectHeld(phone, api.ByPurge)
	})
}

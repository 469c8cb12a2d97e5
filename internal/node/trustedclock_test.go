package node_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

// inWorldWithOneClock runs a test in which all clocks can be set together, so that each peer is sure of a wrong time.
// addDevice gives clients of one identity.
func inWorldWithOneClock(t *testing.T, test func(w *world, addDevice func() *peer, setAhead func(time.Duration))) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var ahead atomic.Int64
		wall := func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		w := newWorld(t, 0, 100)
		w.tune = func(cfg *node.Config) { cfg.Wall = wall }
		w.grow(6)
		w.tune = func(cfg *node.Config) { cfg.Wall, cfg.ClientOnly = wall, true }
		secret := must(w.peers[0].Secret(w.ctx, ""))
		addDevice := func() *peer {
			p := w.add()
			w.eventually("the device is ready", func() bool { return must(p.Status(w.ctx)).Ready })
			must(p.CreateIdentity(w.ctx, api.DefaultIdentity, secret))
			return p
		}
		test(w, addDevice, func(d time.Duration) {
			ahead.Store(int64(d))
			time.Sleep(15 * time.Second)
			for _, p := range w.peers {
				w.eventually("the new time is believed", func() bool {
					must(p.Search(w.ctx, api.Request{Query: fmt.Sprint("word", w.rng.Uint32())}))
					return p.host.Link().Loss == 1 || !slices.ContainsFunc(must(p.Status(w.ctx)).Problems, func(p api.Problem) bool { return p.Code == "clock_wrong" })
				})
			}
		})
	})
}

func TestADeleteReachesAPostThatIsDatedAfterThePresent(t *testing.T) {
	inWorldWithOneClock(t, func(w *world, addDevice func() *peer, setAhead func(time.Duration)) {
		phone, laptop := addDevice(), addDevice()
		setAhead(90 * time.Second)
		own, others := w.save(phone, api.Draft{Text: "regret"}), w.save(laptop, api.Draft{Text: "regret"})
		setAhead(0)
		for _, post := range []api.Receipt{own, others} {
			if _, err := phone.Delete(w.ctx, post.ID, ""); err != nil {
				w.t.Errorf("the delete of a saved post: %v", err)
			}
		}
		w.drain(phone)
		time.Sleep(time.Minute)
		w.expectShown("regret")
	})
}

func TestAPurgeTakesItsPeersPostsThatAreDatedAfterIt(t *testing.T) {
	inWorldWithOneClock(t, func(w *world, addDevice func() *peer, setAhead func(time.Duration)) {
		phone, laptop := addDevice(), addDevice()
		setAhead(90 * time.Second)
		w.save(phone, api.Draft{Text: "tide"})
		setAhead(0)
		begun := must(phone.DeletePosts(w.ctx, api.Purge{All: true}))
		if _, err := phone.Publish(w.ctx, api.Draft{Text: "tide"}); !errors.Is(err, api.ErrUnavailable) {
			w.t.Errorf("a new post that the purge could not tell from the old: %v", err)
		}
		later := w.save(laptop, api.Draft{Text: "tide"})
		w.purge(phone, api.Purge{All: true, Until: begun.Until})
		time.Sleep(time.Minute)
		w.expectShown("tide", later)
	})
}

func TestLeavingSparesNoPostThatIsDatedAfterIt(t *testing.T) {
	inWorldWithOneClock(t, func(w *world, addDevice func() *peer, setAhead func(time.Duration)) {
		phone, laptop, tablet := addDevice(), addDevice(), addDevice()
		setAhead(90 * time.Second)
		offline(tablet, true)
		w.pend(tablet, api.Draft{Text: "regret"})
		time.Sleep(due)
		w.save(phone, api.Draft{Text: "regret"})
		w.save(laptop, api.Draft{Text: "regret"})
		setAhead(0)
		w.purge(phone, api.Purge{All: true, Leave: true})
		offline(tablet, false)
		w.drain(tablet)
		time.Sleep(time.Minute)
		w.expectShown("regret")
	})
}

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
	"github.com/murmur-search/murmur/internal/knownbug"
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

// resumeBehind has a phone miss a minute as a stopped virtual machine does, while a laptop saves a post as the same author.
// Here everyone else's clocks move on instead. The phone is left offline.
func resumeBehind(t *testing.T, as func(*peer) api.Peer, beforeTheStop ...func(*world, *peer)) (w *world, phone *peer) {
	return resumeBehindBy(t, time.Minute, as, beforeTheStop...)
}

func resumeBehindBy(t *testing.T, missed time.Duration, as func(*peer) api.Peer, beforeTheStop ...func(*world, *peer)) (w *world, phone *peer) {
	var ahead atomic.Int64
	w = newWorld(t, 0, 1000)
	w.tune = func(cfg *node.Config) {
		cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	}
	w.grow(12)
	laptop, phone := w.peers[1], w.phone()
	must(phone.CreateIdentity(w.ctx, api.DefaultIdentity, must(laptop.Secret(w.ctx, ""))))
	for range 30 {
		must(phone.Search(w.ctx, api.Request{Query: "calm"}))
	}
	offline(phone, true)
	for _, do := range beforeTheStop {
		do(w, phone)
	}
	ahead.Store(int64(missed))
	time.Sleep(due)
	must(as(laptop).Publish(w.ctx, api.Draft{Text: "regret"}))
	w.drain(laptop)
	time.Sleep(due)
	return w, phone
}

func TestAPurgeByAResumedMachineSparesNoPostOfItsPause(t *testing.T) {
	for name, as := range map[string]func(*peer) api.Peer{"a local identity": ownIdentity, "an app": app} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w, phone := resumeBehind(t, as)
				offline(phone, false)
				request := api.Purge{All: true}
				w.eventually("the purge is saved", func() bool {
					receipt, err := as(phone).DeletePosts(w.ctx, request)
					if err != nil && !errors.Is(err, api.ErrUnavailable) {
						t.Fatal(err)
					}
					request.Until = receipt.Until
					return receipt.State == api.Saved
				})
				time.Sleep(due)
				w.expectShown("regret")
			})
		})
	}
}

// A stop just after the purge would read the same, and the post would then have to stay.
func TestKnownBugAnOfflinePurgeByAResumedMachineSparesAPostOfItsPause(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, phone := resumeBehind(t, ownIdentity)
		must(phone.DeletePosts(w.ctx, api.Purge{All: true}))
		offline(phone, false)
		w.drain(phone)
		time.Sleep(due)
		knownbug.Sometimes(t, func() error {
			if len(w.findAll(w.peers[0], "regret", 10)) > 0 {
				return errors.New("a purge has spared a post that was saved before it")
			}
			return nil
		})
	})
}

// No peer shows or copies a record that is dated ahead, since any author could then stay at the top of every search.
func TestKnownBugPostsOfAFastMajorityFlagTheirWordsUntilTheirDate(t *testing.T) {
	inWorldWithOneClock(t, func(w *world, addDevice func() *peer, setAhead func(time.Duration)) {
		phone := addDevice()
		setAhead(time.Hour)
		w.save(phone, api.Draft{Text: "tide"})
		setAhead(0)
		time.Sleep(2 * time.Minute)
		answer := must(phone.Search(w.ctx, api.Request{Query: "tide"}))
		if !answer.Partial && len(answer.Results) == 0 {
			w.t.Error("a whole answer lacks a saved post")
		}
		knownbug.Always(w.t, func() error {
			if answer.Partial {
				return errors.New("a word is flagged two minutes after all clocks were put right")
			}
			return nil
		})
	})
}

func TestAPurgeByAFastNetworkStopsNoLaterPost(t *testing.T) {
	inWorldWithOneClock(t, func(w *world, addDevice func() *peer, setAhead func(time.Duration)) {
		phone, laptop := addDevice(), addDevice()
		setAhead(3 * time.Minute)
		w.save(phone, api.Draft{Text: "tide"})
		w.purge(phone, api.Purge{All: true})
		setAhead(0)
		posts := []api.Receipt{w.save(phone, api.Draft{Text: "fresh"}), w.save(laptop, api.Draft{Text: "fresh"})}
		offline(phone, true)
		posts = append(posts, w.pend(phone, api.Draft{Text: "fresh"}))
		time.Sleep(4 * time.Minute) // past the purge's date
		offline(phone, false)
		w.drain(phone)
		time.Sleep(due)
		w.expectShown("fresh", posts...)
	})
}

func TestAPurgeDuringAMachinesStopDropsNoPostThatItMakesAfterwards(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, phone := resumeBehind(t, ownIdentity)
		w.purge(w.peers[1], api.Purge{All: true})
		post := w.pend(phone, api.Draft{Text: "fresh"})
		offline(phone, false)
		w.drain(phone)
		time.Sleep(due)
		w.expectShown("fresh", post)
	})
}

func TestAPostThatWasPendingThroughAMachinesStopObeysAPurge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, phone := resumeBehind(t, ownIdentity, func(w *world, phone *peer) {
			w.pend(phone, api.Draft{Text: "stale"})
			w.purge(w.peers[1], api.Purge{All: true})
		})
		offline(phone, false)
		for i := range 20 { // so that it learns the time before its next try
			must(phone.Search(w.ctx, api.Request{Query: fmt.Sprint("word", i)}))
		}
		w.drain(phone)
		time.Sleep(due)
		w.expectShown("stale")
	})
}

// To the peer it reads like the post above.
func TestKnownBugAPurgeDuringAMachinesStopDropsALaterPostThatWaitsOffline(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, phone := resumeBehind(t, ownIdentity)
		w.purge(w.peers[1], api.Purge{All: true})
		w.pend(phone, api.Draft{Text: "fresh"})
		time.Sleep(due)
		offline(phone, false)
		w.drain(phone)
		time.Sleep(due)
		knownbug.Sometimes(t, func() error {
			if len(w.findAll(w.peers[0], "fresh", 10)) == 0 {
				return errors.New("a post from after the purge is dropped")
			}
			return nil
		})
	})
}

// The replicas show a cutoff that is dated in the machine's future. It needs their clocks to learn that it lags.
func TestAResumedMachineTakesNoReplicaForALiar(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, phone := resumeBehindBy(t, 40*time.Second, ownIdentity, func(w *world, phone *peer) { w.pend(phone, api.Draft{Text: "stale"}) })
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute))) // so that both times are in one period
		must(w.peers[1].DeletePosts(w.ctx, api.Purge{All: true}))
		time.Sleep(time.Second)
		offline(phone, false)
		w.drain(phone)
		for _, p := range w.peers {
			if phone.Client().Overlay.Distrusted(p.Client().Endpoint.ID()) {
				t.Errorf("it distrusts the honest peer at %s", p.Addr())
			}
		}
	})
}

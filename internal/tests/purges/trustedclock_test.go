package purges_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// inWorldWithOneClock runs a test in which all clocks can be set together, so that each peer is sure of a wrong time.
// addDevice gives clients of one identity.
func inWorldWithOneClock(t *testing.T, test func(w *World, addDevice func() *Peer, setAhead func(time.Duration))) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var ahead atomic.Int64
		wall := func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		w := NewWorld(t, 0, 100)
		w.Tune = func(cfg *node.Config) { cfg.Wall = wall }
		w.Grow(6)
		w.Tune = func(cfg *node.Config) { cfg.Wall, cfg.ClientOnly = wall, true }
		secret := Must(w.Peers[0].Secret(w.Ctx, ""))
		addDevice := func() *Peer {
			p := w.Add()
			w.Eventually("the device is ready", func() bool { return Must(p.Status(w.Ctx)).Ready })
			Must(p.CreateIdentity(w.Ctx, api.DefaultIdentity, secret))
			return p
		}
		test(w, addDevice, func(d time.Duration) {
			ahead.Store(int64(d))
			time.Sleep(15 * time.Second)
			for _, p := range w.Peers {
				w.Eventually("the new time is believed", func() bool {
					Must(p.Search(w.Ctx, api.Request{Query: fmt.Sprint("word", w.Rand.Uint32())}))
					return p.Host.Link().Loss == 1 || !slices.ContainsFunc(Must(p.Status(w.Ctx)).Problems, func(p api.Problem) bool { return p.Code == "clock_wrong" })
				})
			}
		})
	})
}

func TestADeleteReachesAPostThatIsDatedAfterThePresent(t *testing.T) {
	inWorldWithOneClock(t, func(w *World, addDevice func() *Peer, setAhead func(time.Duration)) {
		phone, laptop := addDevice(), addDevice()
		setAhead(90 * time.Second)
		own, others := w.Save(phone, api.Draft{Text: "regret"}), w.Save(laptop, api.Draft{Text: "regret"})
		setAhead(0)
		for _, post := range []api.Receipt{own, others} {
			if _, err := phone.Delete(w.Ctx, post.ID, ""); err != nil {
				w.T.Errorf("the delete of a saved post: %v", err)
			}
		}
		w.Drain(phone)
		time.Sleep(time.Minute)
		w.ExpectShown("regret")
	})
}

func TestAPurgeTakesItsPeersPostsThatAreDatedAfterIt(t *testing.T) {
	inWorldWithOneClock(t, func(w *World, addDevice func() *Peer, setAhead func(time.Duration)) {
		phone, laptop := addDevice(), addDevice()
		setAhead(90 * time.Second)
		w.Save(phone, api.Draft{Text: "tide"})
		setAhead(0)
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		if _, err := phone.Publish(w.Ctx, api.Draft{Text: "tide"}); !errors.Is(err, api.ErrUnavailable) {
			w.T.Errorf("a new post that the purge could not tell from the old: %v", err)
		}
		later := w.Save(laptop, api.Draft{Text: "tide"})
		w.Drain(phone)
		time.Sleep(time.Minute)
		w.ExpectShown("tide", later)
	})
}

func TestLeavingSparesNoPostThatIsDatedAfterIt(t *testing.T) {
	inWorldWithOneClock(t, func(w *World, addDevice func() *Peer, setAhead func(time.Duration)) {
		phone, laptop, tablet := addDevice(), addDevice(), addDevice()
		setAhead(90 * time.Second)
		Offline(tablet, true)
		w.Pend(tablet, api.Draft{Text: "regret"})
		time.Sleep(Due)
		w.Save(phone, api.Draft{Text: "regret"})
		w.Save(laptop, api.Draft{Text: "regret"})
		setAhead(0)
		w.Purge(phone, api.Purge{All: true, Leave: true})
		Offline(tablet, false)
		w.ExpectHeld(tablet, api.ByPurge)
		time.Sleep(time.Minute)
		w.ExpectShown("regret")
	})
}

// resumeBehind has a phone miss a minute as a stopped virtual machine does, while a laptop saves a post as the same author.
// Here everyone else's clocks move on instead. The phone is left offline.
func resumeBehind(t *testing.T, as func(*Peer) api.Peer, beforeTheStop ...func(*World, *Peer)) (w *World, phone *Peer) {
	return resumeBehindBy(t, time.Minute, as, beforeTheStop...)
}

func resumeBehindBy(t *testing.T, missed time.Duration, as func(*Peer) api.Peer, beforeTheStop ...func(*World, *Peer)) (w *World, phone *Peer) {
	var ahead atomic.Int64
	w = NewWorld(t, 0, 1000)
	w.Tune = func(cfg *node.Config) {
		cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	}
	w.Grow(12)
	laptop, phone := w.Peers[1], w.Phone()
	Must(phone.CreateIdentity(w.Ctx, api.DefaultIdentity, Must(laptop.Secret(w.Ctx, ""))))
	for range 30 {
		Must(phone.Search(w.Ctx, api.Request{Query: "calm"}))
	}
	Offline(phone, true)
	for _, do := range beforeTheStop {
		do(w, phone)
	}
	ahead.Store(int64(missed))
	time.Sleep(Due)
	Must(as(laptop).Publish(w.Ctx, api.Draft{Text: "regret"}))
	w.Drain(laptop)
	time.Sleep(Due)
	return w, phone
}

func TestAPurgeByAResumedMachineSparesNoPostOfItsPause(t *testing.T) {
	for name, as := range map[string]func(*Peer) api.Peer{"a local identity": ownIdentity, "an app": App} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w, phone := resumeBehind(t, as)
				Offline(phone, false)
				request := api.Purge{All: true}
				w.Eventually("the purge is saved", func() bool {
					receipt, err := as(phone).DeletePosts(w.Ctx, request)
					if err != nil && !errors.Is(err, api.ErrUnavailable) {
						t.Fatal(err)
					}
					request.Until = receipt.Until
					return receipt.State == api.Saved
				})
				time.Sleep(Due)
				w.ExpectShown("regret")
			})
		})
	}
}

// A stop just after the purge would read the same, and the post would then have to stay.
func TestAnOfflinePurgeByAResumedMachineAsksAboutAPostOfItsPause(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, phone := resumeBehind(t, ownIdentity)
		request := api.Purge{All: true}
		request.Until = Must(phone.DeletePosts(w.Ctx, request)).Until
		Offline(phone, false)
		question := w.ExpectHeld(phone, api.ByOffline)[0].ID
		if reply := Must(phone.DeletePosts(w.Ctx, request)); reply.State != api.Pending || reply.Question != question {
			t.Fatalf("a purge that has left a post: %+v", reply)
		}
		Must(phone.Confirm(w.Ctx, question))
		w.Purge(phone, request)
		w.ExpectShown("regret")
	})
}

// No peer shows or copies a record that is dated ahead, since any author could then stay at the top of every search.
func TestKnownBugPostsOfAFastMajorityFlagTheirWordsUntilTheirDate(t *testing.T) {
	inWorldWithOneClock(t, func(w *World, addDevice func() *Peer, setAhead func(time.Duration)) {
		phone := addDevice()
		setAhead(time.Hour)
		w.Save(phone, api.Draft{Text: "tide"})
		setAhead(0)
		time.Sleep(2 * time.Minute)
		answer := Must(phone.Search(w.Ctx, api.Request{Query: "tide"}))
		if !answer.Partial && len(answer.Results) == 0 {
			w.T.Error("a whole answer lacks a saved post")
		}
		knownbug.Always(w.T, func() error {
			if answer.Partial {
				return errors.New("a word is flagged two minutes after all clocks were put right")
			}
			return nil
		})
	})
}

func TestAPurgeByAFastNetworkStopsNoLaterPost(t *testing.T) {
	inWorldWithOneClock(t, func(w *World, addDevice func() *Peer, setAhead func(time.Duration)) {
		phone, laptop := addDevice(), addDevice()
		setAhead(3 * time.Minute)
		w.Save(phone, api.Draft{Text: "tide"})
		w.Purge(phone, api.Purge{All: true})
		setAhead(0)
		posts := []api.Receipt{w.Save(phone, api.Draft{Text: "fresh"}), w.Save(laptop, api.Draft{Text: "fresh"})}
		Offline(phone, true)
		posts = append(posts, w.Pend(phone, api.Draft{Text: "fresh"}))
		time.Sleep(4 * time.Minute) // past the purge's date
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		w.ExpectShown("fresh", posts...)
	})
}

// To the peer it reads like the post of the next test.
func TestAPurgeDuringAMachinesStopDropsNoPostThatItMakesAfterwards(t *testing.T) {
	for _, offline := range []time.Duration{0, Due} {
		t.Run(offline.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w, phone := resumeBehind(t, ownIdentity)
				w.Purge(w.Peers[1], api.Purge{All: true})
				post := w.Pend(phone, api.Draft{Text: "fresh"})
				time.Sleep(offline)
				Offline(phone, false)
				Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByPurge)[0].ID))
				w.Drain(phone)
				time.Sleep(Due)
				w.ExpectShown("fresh", Must(phone.Receipt(w.Ctx, post.ID)))
			})
		})
	}
}

func TestAPostThatWasPendingThroughAMachinesStopObeysAPurge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, phone := resumeBehind(t, ownIdentity, func(w *World, phone *Peer) {
			w.Pend(phone, api.Draft{Text: "stale"})
			w.Purge(w.Peers[1], api.Purge{All: true})
		})
		Offline(phone, false)
		for i := range 20 { // so that it learns the time before its next try
			Must(phone.Search(w.Ctx, api.Request{Query: fmt.Sprint("word", i)}))
		}
		w.ExpectHeld(phone, api.ByPurge)
		time.Sleep(Due)
		w.ExpectShown("stale")
	})
}

// The replicas show a cutoff that is dated in the machine's future. It needs their clocks to learn that it lags.
func TestAResumedMachineTakesNoReplicaForALiar(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, phone := resumeBehindBy(t, 40*time.Second, ownIdentity, func(w *World, phone *Peer) { w.Pend(phone, api.Draft{Text: "stale"}) })
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute))) // so that both times are in one period
		Must(w.Peers[1].DeletePosts(w.Ctx, api.Purge{All: true}))
		time.Sleep(time.Second)
		Offline(phone, false)
		w.ExpectHeld(phone, api.ByPurge)
		for _, p := range w.Peers {
			if phone.Client().Overlay.Distrusted(p.Client().Endpoint.ID()) {
				t.Errorf("it distrusts the honest peer at %s", p.Addr())
			}
		}
	})
}

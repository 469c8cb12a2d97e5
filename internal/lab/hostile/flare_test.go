package hostile

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The roots hear no notice and get nothing from the home, so only the contacts can tell them of the lanes. They are each other's quickest.
func TestRootsThatMissedTheNoticeFindTheLanes(t *testing.T) {
	const roots, filling, lasts = 6, 6 * time.Second, 9 * time.Second
	simulate(t, relayNetwork, func(w *world) {
		crowd, members := w.addCrowd(crowdSize), w.from(wordShard().Position())
		deaf := members[len(members)-roots:]
		w.corrupt(deaf, missNotices())
		w.corrupt(w.replicas(wordShard()), []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			if read := c.request.Body; read.Shard == wordShard() && read.Limit > 0 {
				return wire.Reply[wire.Page]{}, transport.ErrSilent
			}
			return c.honest()
		})})
		w.start()
		var posts sync.WaitGroup
		defer posts.Wait()
		posts.Go(func() { throng(crowd, lasts, func(d *device) { must(d.Publish(w.ctx, api.Draft{Text: word})) }) })
		posts.Go(func() {
			time.Sleep(lasts - time.Second)
			for i, root := range deaf {
				posts.Go(func() {
					read := wire.Read{Shard: wordShard(), Filter: shard.Filter{Mode: shard.Query, Text: word}, High: shard.Top(), Limit: 1, Brief: true, Role: wire.AsRelay}
					if _, err := ask(w.ctx, deaf[(i+1)%roots].agent, wire.RelayMethod, root.peer(), wire.Request[wire.Read]{Body: read}); err != nil {
						w.Errorf("a root has no page: %v", err)
					}
				})
			}
		})
		var asked, failed atomic.Int32
		began := time.Now()
		throng(crowd, lasts, func(by *device) {
			counts := time.Since(began) > filling
			if found, partial := w.pages(by, word, 1); counts {
				if asked.Add(1); partial || len(found) < api.DefaultLimit {
					failed.Add(1)
				}
			}
		})
		if failed.Load() > asked.Load()/10 {
			w.Errorf("%d of %d searches got no whole page", failed.Load(), asked.Load())
		}
	})
}

func missNotices() []trick {
	return []trick{on(wire.NoticeMethod, func(call[wire.Notice, struct{}]) (struct{}, error) { return struct{}{}, transport.ErrSilent })}
}

// No lane can open without one of the three, so the posts wait until their set is re-formed, and no longer.
func TestAFlaresPostsAreSavedAndFoundWhileThreeOfItsHomeSleepOn(t *testing.T) {
	simulate(t, 20, func(w *world) {
		w.rules.Period = 10 * time.Second // an author whose own shard is re-formed too must wait for the next
		crowd := w.addCrowd(crowdSize)
		w.start()
		for _, d := range w.replicas(wordShard())[:ring.Quorum] {
			d.host.SetState(simnet.Asleep)
		}
		var posts sync.Map
		throng(crowd, time.Second, func(d *device) { posts.Store(must(d.Publish(w.ctx, api.Draft{Text: word})).ID, d) })
		time.Sleep(90 * time.Second)
		var saved []string
		for id, d := range posts.Range {
			if state := must(d.(*device).Receipt(w.ctx, id.(string))).State; state != api.Saved {
				w.Fatalf("a post is %s after 90 s", state)
			}
			saved = append(saved, id.(string))
		}
		time.Sleep(due)
		found, _ := w.pages(w.reader, word, len(saved)/api.DefaultLimit+1)
		if lacking := slices.DeleteFunc(saved, func(id string) bool { return slices.Contains(found, id) }); len(lacking) > 0 {
			w.Errorf("%d saved posts are not found", len(lacking))
		}
	})
}

// To the writers and to the other holders these three are the same as sleepers. But they keep their standing, renew each other's leases and answer whole.
// One misses its notices, as one member in a hundred does, and so has only their pages to go by.
func TestThreeOfItsHomeBeyondACutHideNoneOfAFlaresPosts(t *testing.T) {
	const pause, lasts = time.Second, 20 * time.Second
	simulate(t, 20, func(w *world) {
		crowd, holders := w.addCrowd(crowdSize), w.from(wordShard().Position())[:overlay.RoutePeers]
		beyond, others := holders[:ring.Quorum], holders[ring.Quorum:]
		w.corrupt(beyond[:1], missNotices())
		w.start()
		w.net.Cut(addresses(beyond...), addresses(slices.Concat(others, crowd)...))
		end := time.Now().Add(lasts)
		var savedAt sync.Map
		var flare sync.WaitGroup
		defer flare.Wait()
		flare.Go(func() {
			throng(crowd, time.Second, func(d *device) {
				receipt := must(d.Publish(w.ctx, api.Draft{Text: word}))
				for ; receipt.State != api.Saved && time.Now().Before(end); receipt = must(d.Receipt(w.ctx, receipt.ID)) {
					time.Sleep(pause)
				}
				if receipt.State == api.Saved {
					savedAt.Store(receipt.ID, time.Now())
				}
			})
		})
		for began := time.Now(); began.Before(end); began = time.Now() {
			found, partial := w.pages(beyond[0], word, int(time.Second/crowdPause)/api.DefaultLimit+1)
			for id, at := range savedAt.Range {
				if age := began.Sub(at.(time.Time)); !partial && age >= due && !slices.Contains(found, id.(string)) {
					w.Fatalf("a whole answer lacks a post %v after it was saved", age)
				}
			}
			time.Sleep(pause)
		}
	})
}

// Four lanes are meant for the rate, so no count of their posts calls for more. Each would get every read.
func TestLanesThatAreShortOfUploadGetNoMore(t *testing.T) {
	const pause, lasts = 20 * time.Millisecond, 14 * time.Second
	for _, name := range []string{"with upload to spare", "short"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				crowd := w.addCrowd(crowdSize)
				if name == "short" {
					w.corrupt(w.members, spendUpload(w.reader.peer()))
				}
				few := shard.Lanes(posting.OrderAt(time.Now().Add(due)), 4)
				w.plant(w.replicas(wordShard()), shard.Entry{Shard: wordShard(), Handover: few})
				w.start()
				var posts sync.WaitGroup
				for i := range int(lasts / pause) {
					posts.Go(func() { must(crowd[i%len(crowd)].Publish(w.ctx, api.Draft{Text: word})) })
					time.Sleep(pause)
				}
				posts.Wait()
				if w.mostLanes() != 4 {
					w.Errorf("the term has %d lanes", w.mostLanes())
				}
			})
		})
	}
}

// spendUpload keeps a peer short of upload with requests of its own.
func spendUpload(to peerid.Peer) []trick {
	return every(100*time.Millisecond, func(ctx context.Context, a *agent) {
		method := overlay.LookupMethod
		method.Class = transport.Search
		_, _ = ask(ctx, a, method, to, overlay.Lookup{Note: make([]byte, 20_000)}) // only the bytes matter
	})
}

// The relays have no second page. A crowd that read those itself would take the upload with which they could get one.
func TestInAStrainedNetworkABusyTermsSecondPageIsLeftToItsRelays(t *testing.T) {
	const pause, filling, lasts = 50 * time.Millisecond, 5 * time.Second, 8 * time.Second
	for name, strained := range map[string]bool{"strained": true, "with upload to spare": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, relayNetwork, func(w *world) {
				crowd := w.addCrowd(crowdSize)
				var refused, read atomic.Int32
				var onSecond atomic.Bool // a first page that falls short is read on too
				isSecond := func(c readCall) bool {
					return onSecond.Load() && c.from.ID == w.reader.peer().ID && c.request.Body.High != shard.Top()
				}
				w.corrupt(w.members, []trick{
					on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
						if !isSecond(c) {
							return c.honest()
						}
						refused.Add(1)
						return wire.Reply[wire.Page]{}, transport.ErrBusy
					}),
					on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
						if isSecond(c) {
							read.Add(1)
						}
						return c.honest()
					}),
				})
				if strained {
					w.corrupt(w.members, spendUpload(w.writer.peer()))
				}
				w.start()
				var others sync.WaitGroup
				defer others.Wait()
				others.Go(func() { throng(crowd, lasts, func(by *device) { w.pages(by, word, 1) }) })
				others.Go(func() {
					for i := range int(lasts / pause) {
						others.Go(func() { must(crowd[i%len(crowd)].Publish(w.ctx, api.Draft{Text: word})) })
						time.Sleep(pause)
					}
				})
				for began := time.Now(); time.Since(began) < filling; {
					w.search(w.reader, "other") // it learns of the strain
				}
				first := must(w.reader.Search(w.ctx, api.Request{Query: word}))
				for tries := 1; first.Partial || first.Next == nil; tries++ {
					if tries == 5 {
						w.Fatal("the relays give no whole first page")
					}
					first = must(w.reader.Search(w.ctx, api.Request{Query: word}))
				}
				onSecond.Store(true)
				partial := must(w.reader.Search(w.ctx, api.Request{Query: word, Cursor: *first.Next})).Partial
				if refused.Load() == 0 || partial != strained || (read.Load() == 0) != strained {
					w.Errorf("%d relays refused and %d replicas were asked (partial: %t)", refused.Load(), read.Load(), partial)
				}
			})
		})
	}
}

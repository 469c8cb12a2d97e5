package sets_test

import (
	"fmt"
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
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestReplicasWithSlowDisksKeepTheirLeases(t *testing.T) {
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		writer := w.AddWriter(-1)
		for _, p := range w.Peers[:7] {
			p.Disk.SetSyncDelay(1800 * time.Millisecond)
		}
		var posting sync.WaitGroup
		defer posting.Wait()
		for i := range 240 {
			posting.Go(func() { Must(writer.Publish(w.Ctx, api.Draft{Text: fmt.Sprint("slow disk ", i)})) })
			time.Sleep(250 * time.Millisecond)
			for n, p := range w.Peers[:7] {
				if role := Must(p.Status(w.Ctx)).Role; role != api.Storing {
					t.Fatalf("after %d posts peer %d is %s", i, n, role)
				}
			}
		}
	})
}

func TestEntriesThatABusyNeighbourCannotSendAreListedOnce(t *testing.T) {
	InWorld(t, holders, 1000, func(t *testing.T, w *World) {
		var busy atomic.Bool
		var listed sync.Map
		var refused, repeated atomic.Int64
		w.InterceptAll(func(code uint8, at string, from peerid.ID, _ any, next func() (any, error)) (any, error) {
			if busy.Load() && (code == wire.PullMethod.Code || code == wire.FetchMethod.Code) {
				refused.Add(1)
				return nil, transport.ErrBusy
			}
			answer, err := next()
			polled, _ := answer.(wire.Polled)
			for _, tag := range polled.Changes {
				if _, again := listed.LoadOrStore(fmt.Sprint(at, from, tag), nil); again {
					repeated.Add(1)
				}
			}
			return answer, err
		})
		busy.Store(true)
		w.Save(w.Peers[0], api.Draft{Text: "one two three"})
		time.Sleep(30 * time.Second)
		busy.Store(false)
		time.Sleep(2 * time.Minute) // and its claim has lapsed, which leaves its four shards and its author's card
		if postings, _ := totals(w); postings != (4+1)*holders || refused.Load() == 0 || repeated.Load() > 0 {
			t.Errorf("%d postings, after %d refusals and %d tags listed again", postings, refused.Load(), repeated.Load())
		}
	})
}

func TestANewcomerDoesNotJoinWithPartOfItsWindow(t *testing.T) {
	InWorld(t, 10, 1000, func(t *testing.T, w *World) {
		var deaf sync.Map
		var unheard atomic.Pointer[peerid.ID]
		w.InterceptAll(func(code uint8, at string, from peerid.ID, _ any, next func() (any, error)) (any, error) {
			if _, ok := deaf.Load(at); ok && code == wire.PollMethod.Code && from == *unheard.Load() {
				return nil, transport.ErrSilent
			}
			return next()
		})
		receipts := fill(w, 10)

		// Only the five after it answer its polls, and they hold the stretch that ends at its own place.
		newcomer := w.Add().Client()
		unheard.Store(new(newcomer.Endpoint.ID()))
		place := w.Peers[0].Rules().Position(peerid.Peer{ID: newcomer.Endpoint.ID(), Addr: w.Peers[10].Addr()})
		after := w.Peers[0].Client().Overlay.View().Successors(place, ring.Replicas)
		for _, p := range w.Peers[:10] {
			if !slices.ContainsFunc(after, func(m overlay.Member) bool { return m.Addr == p.Addr() }) {
				deaf.Store(p.Addr().String(), nil)
			}
		}
		time.Sleep(time.Minute)
		if postings := Must(w.Peers[10].Status(w.Ctx)).Postings; postings == 0 || newcomer.Overlay.IsMember() {
			t.Errorf("it has %d postings, and is a member: %t", postings, newcomer.Overlay.IsMember())
		}
		deaf.Clear()
		w.Settle()
		w.Expect("all", receipts...)
	})
}

func TestANewcomerAsksOnlyForSpareUpload(t *testing.T) {
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		var newcomer atomic.Pointer[Peer]
		var spare, other atomic.Int64
		w.InterceptAll(func(_ uint8, _ string, from peerid.ID, request any, next func() (any, error)) (any, error) {
			fetch, ok := request.(wire.Fetch)
			if p := newcomer.Load(); ok && p != nil && from == p.Client().Endpoint.ID() && !p.Client().Overlay.IsMember() {
				if fetch.Urgency == wire.Spare {
					spare.Add(1)
				} else {
					other.Add(1)
				}
			}
			return next()
		})
		fill(w, 20)
		newcomer.Store(w.Add())
		w.PublishMany(50, 50*time.Millisecond, func(i int) api.Draft { return api.Draft{Text: fmt.Sprint("meanwhile ", i)} })
		if w.Settle(); spare.Load() == 0 || other.Load() > 0 {
			t.Errorf("%d of its fetches were spare, and %d were not", spare.Load(), other.Load())
		}
	})
}

func TestAFirstCopyLeavesASlowDiskTimeForOtherWork(t *testing.T) {
	Long(t)
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		const syncTakes = 500 * time.Millisecond
		receipts := w.PublishMany(2000, 5*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "all"} })
		newcomer := w.Add()
		newcomer.Disk.SetSyncDelay(syncTakes)
		var stored []time.Time
		postings := 0
		for start := time.Now(); time.Since(start) < 10*time.Minute && !newcomer.Client().Overlay.IsMember(); time.Sleep(syncTakes / 2) {
			if now := Must(newcomer.Status(w.Ctx)).Postings; now > postings {
				stored, postings = append(stored, time.Now()), now
			}
		}
		if len(stored) < 5 || !newcomer.Client().Overlay.IsMember() {
			t.Fatalf("it has not joined, or took only %d syncs", len(stored))
		}
		if took := stored[len(stored)-1].Sub(stored[0]); time.Duration(len(stored))*syncTakes > took*4/5 {
			t.Errorf("the copy took %d syncs in %v", len(stored), took)
		}
		w.Settle()
		w.Expect("all", receipts...)
	})
}

func TestRecordsThatHaveMovedAreNotFetchedFromAFellowThatStillHasThem(t *testing.T) {
	Long(t)
	InWorld(t, 5, 10000, func(t *testing.T, w *World) {
		laggard := w.Peers[4]
		stuck := laggard.Client().Endpoint.ID()
		var fetched atomic.Int64
		// Its offers to the child shard go unanswered. In so small a network it is also one of the child's replicas.
		w.InterceptAll(func(code uint8, _ string, from peerid.ID, _ any, next func() (any, error)) (any, error) {
			if code == wire.MoveMethod.Code && from == stuck {
				return nil, transport.ErrSilent
			}
			answer, err := next()
			stock, _ := answer.(wire.Fetched)
			for _, stocked := range stock.Entries {
				if e := Must(stocked.Entry()); e.Record != nil && e.Record.Kind == posting.Post {
					fetched.Add(1)
				}
			}
			return answer, err
		})
		w.PublishMany(shard.SmallCapacity+300, 10*time.Millisecond, func(i int) api.Draft {
			return api.Draft{Text: "tide", Time: time.Now().Add(-time.Duration(i+1) * time.Hour)}
		})
		time.Sleep(3 * time.Minute)
		surplus := recordsAtHome(laggard, "tide") - recordsAtHome(w.Peers[0], "tide")
		w.Kill(laggard)
		fetched.Store(0)
		w.Start(laggard) // so that all compare with it anew
		time.Sleep(time.Minute)
		if surplus < 100 || fetched.Load() > 0 {
			t.Errorf("%d posts were fetched from a surplus of %d", fetched.Load(), surplus)
		}
	})
}

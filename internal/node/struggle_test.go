package node_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// interceptAll restarts every peer behind f, which is also told the peer that serves.
func (w *world) interceptAll(f func(code uint8, at string, from peerid.ID, request any, next func() (any, error)) (any, error)) {
	w.restartAll(func(cfg *node.Config) {
		at := cfg.Conn.LocalAddr().String()
		cfg.Intercept = func(_ context.Context, code uint8, from peerid.Peer, request any, next func() (any, error)) (any, error) {
			return f(code, at, from.ID, request, next)
		}
	})
}

func TestReplicasWithSlowDisksKeepTheirLeases(t *testing.T) {
	inWorld(t, 7, 1000, func(t *testing.T, w *world) {
		writer := w.addWriter(-1)
		for _, p := range w.peers[:7] {
			p.disk.SetSyncDelay(1800 * time.Millisecond)
		}
		var posting sync.WaitGroup
		defer posting.Wait()
		for i := range 240 {
			posting.Go(func() { must(writer.Publish(w.ctx, api.Draft{Text: fmt.Sprint("slow disk ", i)})) })
			time.Sleep(250 * time.Millisecond)
			for n, p := range w.peers[:7] {
				if role := must(p.Status(w.ctx)).Role; role != api.Storing {
					t.Fatalf("after %d posts peer %d is %s", i, n, role)
				}
			}
		}
	})
}

func TestEntriesThatABusyNeighbourCannotSendAreListedOnce(t *testing.T) {
	inWorld(t, holders, 1000, func(t *testing.T, w *world) {
		var busy atomic.Bool
		var listed sync.Map
		var refused, repeated atomic.Int64
		w.interceptAll(func(code uint8, at string, from peerid.ID, _ any, next func() (any, error)) (any, error) {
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
		w.save(w.peers[0], api.Draft{Text: "one two three"})
		time.Sleep(30 * time.Second)
		busy.Store(false)
		time.Sleep(2 * time.Minute) // and its claim has lapsed, which leaves its four shards and its author's card
		if postings, _ := w.totals(); postings != (4+1)*holders || refused.Load() == 0 || repeated.Load() > 0 {
			t.Errorf("%d postings, after %d refusals and %d tags listed again", postings, refused.Load(), repeated.Load())
		}
	})
}

func TestANewcomerDoesNotJoinWithPartOfItsWindow(t *testing.T) {
	inWorld(t, 10, 1000, func(t *testing.T, w *world) {
		var deaf sync.Map
		var unheard atomic.Pointer[peerid.ID]
		w.interceptAll(func(code uint8, at string, from peerid.ID, _ any, next func() (any, error)) (any, error) {
			if _, ok := deaf.Load(at); ok && code == wire.PollMethod.Code && from == *unheard.Load() {
				return nil, transport.ErrSilent
			}
			return next()
		})
		receipts := w.fill(10)

		// Only the five after it answer its polls, and they hold the stretch that ends at its own place.
		newcomer := w.add().Client()
		unheard.Store(new(newcomer.Endpoint.ID()))
		place := w.peers[0].Rules().Position(peerid.Peer{ID: newcomer.Endpoint.ID(), Addr: w.peers[10].Addr()})
		after := w.peers[0].Client().Overlay.View().Successors(place, ring.Replicas)
		for _, p := range w.peers[:10] {
			if !slices.ContainsFunc(after, func(m overlay.Member) bool { return m.Addr == p.Addr() }) {
				deaf.Store(p.Addr().String(), nil)
			}
		}
		time.Sleep(time.Minute)
		if postings := must(w.peers[10].Status(w.ctx)).Postings; postings == 0 || newcomer.Overlay.IsMember() {
			t.Errorf("it has %d postings, and is a member: %t", postings, newcomer.Overlay.IsMember())
		}
		deaf.Clear()
		w.settle()
		w.expect("all", receipts...)
	})
}

func TestANewcomerAsksOnlyForSpareUpload(t *testing.T) {
	inWorld(t, 7, 1000, func(t *testing.T, w *world) {
		var newcomer atomic.Pointer[peer]
		var spare, other atomic.Int64
		w.interceptAll(func(_ uint8, _ string, from peerid.ID, request any, next func() (any, error)) (any, error) {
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
		w.fill(20)
		newcomer.Store(w.add())
		w.publishMany(50, 50*time.Millisecond, func(i int) api.Draft { return api.Draft{Text: fmt.Sprint("meanwhile ", i)} })
		if w.settle(); spare.Load() == 0 || other.Load() > 0 {
			t.Errorf("%d of its fetches were spare, and %d were not", spare.Load(), other.Load())
		}
	})
}

func TestAFirstCopyLeavesASlowDiskTimeForOtherWork(t *testing.T) {
	inWorld(t, 5, 1000, func(t *testing.T, w *world) {
		const syncTakes = 500 * time.Millisecond
		receipts := w.publishMany(2000, 5*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "all"} })
		newcomer := w.add()
		newcomer.disk.SetSyncDelay(syncTakes)
		var stored []time.Time
		postings := 0
		for start := time.Now(); time.Since(start) < 10*time.Minute && !newcomer.Client().Overlay.IsMember(); time.Sleep(syncTakes / 2) {
			if now := must(newcomer.Status(w.ctx)).Postings; now > postings {
				stored, postings = append(stored, time.Now()), now
			}
		}
		if len(stored) < 5 || !newcomer.Client().Overlay.IsMember() {
			t.Fatalf("it has not joined, or took only %d syncs", len(stored))
		}
		if took := stored[len(stored)-1].Sub(stored[0]); time.Duration(len(stored))*syncTakes > took*4/5 {
			t.Errorf("the copy took %d syncs in %v", len(stored), took)
		}
		w.settle()
		w.expect("all", receipts...)
	})
}

func TestRecordsThatHaveMovedAreNotFetchedFromAFellowThatStillHasThem(t *testing.T) {
	inWorld(t, 5, 10000, func(t *testing.T, w *world) {
		laggard := w.peers[4]
		stuck := laggard.Client().Endpoint.ID()
		var fetched atomic.Int64
		// Its offers to the child shard go unanswered. In so small a network it is also one of the child's replicas.
		w.interceptAll(func(code uint8, _ string, from peerid.ID, _ any, next func() (any, error)) (any, error) {
			if code == wire.MoveMethod.Code && from == stuck {
				return nil, transport.ErrSilent
			}
			answer, err := next()
			stock, _ := answer.(wire.Fetched)
			for _, stocked := range stock.Entries {
				if e := must(stocked.Entry()); e.Record != nil && e.Record.Kind == posting.Post {
					fetched.Add(1)
				}
			}
			return answer, err
		})
		w.publishMany(shard.Capacity+300, 10*time.Millisecond, func(i int) api.Draft {
			return api.Draft{Text: "tide", Time: time.Now().Add(-time.Duration(i+1) * time.Hour)}
		})
		time.Sleep(3 * time.Minute)
		surplus := must(laggard.Status(w.ctx)).Postings - must(w.peers[0].Status(w.ctx)).Postings
		w.kill(laggard)
		fetched.Store(0)
		w.start(laggard) // so that all compare with it anew
		time.Sleep(time.Minute)
		if surplus < 100 || fetched.Load() > 0 {
			t.Errorf("%d posts were fetched from a surplus of %d", fetched.Load(), surplus)
		}
	})
}

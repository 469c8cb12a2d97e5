package overlay

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/transport"
)

func TestABusyContactIsSparedForAWhile(t *testing.T) {
	simulate(t, 25, func(w *world) {
		w.quiet = true
		w.prepared(40, 1)
		client, pos := w.peers[40], w.position()
		quickest, refusals := client.Contacts(pos, 1)[0], make(chan struct{}, 100)
		busy := w.peers[slices.IndexFunc(w.peers, func(p *peer) bool { return p.peer() == quickest })]
		LookupMethod.Handle(busy.endpoint, func(_ context.Context, _ peerid.Peer, req Lookup) (LookupReply, error) {
			if req.Pos == pos {
				refusals <- struct{}{}
			}
			return LookupReply{}, transport.ErrBusy
		})
		for range 2 {
			before := len(refusals)
			for range 5 {
				client.routes(pos, RouteOptions{Class: transport.Search})
			}
			if asked := len(refusals) - before; asked != 1 {
				t.Fatalf("five lookups asked a busy contact %d times", asked)
			}
			time.Sleep(spareTime)
		}
	})
}

func TestWorkMovesOffAContactThatIsShortOfUpload(t *testing.T) {
	simulate(t, 28, func(w *world) {
		w.quiet = true
		w.prepared(40, 2)
		client, other, pos := w.peers[40], w.peers[41], w.position()
		quickest := client.Contacts(pos, 1)[0]
		short := w.peers[slices.IndexFunc(w.peers, func(p *peer) bool { return p.peer() == quickest })]
		bulk := transport.Method[Empty, []byte]{Code: 17, Class: transport.Search}
		bulk.Handle(short.endpoint, func(context.Context, peerid.Peer, Empty) ([]byte, error) { return make([]byte, 55_000), nil })
		var calls sync.WaitGroup
		for _, p := range []*peer{other, client} {
			calls.Go(func() {
				if _, err := bulk.Call(context.Background(), p.endpoint, quickest, Empty{}); err != nil {
					w.t.Error(err)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		client.routes(pos, RouteOptions{Class: transport.Search})
		defer calls.Wait()
		drawn := 0
		for range 100 {
			if slices.Contains(client.Contacts(pos, ring.Confirming), quickest) {
				w.t.Fatal("it is still among the first to be asked")
			}
			drawn += btoi(slices.Contains(client.Among(ring.Arc{From: pos, To: pos - 1}, ring.Confirming), quickest))
		}
		if drawn > 10 {
			w.t.Errorf("it is drawn %d times in 100", drawn)
		}
	})
}

func TestASparingLookupWidensOnceItIsNeeded(t *testing.T) {
	simulate(t, 26, func(w *world) {
		w.quiet = true
		w.prepared(40, 1)
		client, needed := w.peers[40], make(chan struct{})
		sparing := RouteOptions{Class: transport.Search, Sparing: true, Needed: needed}
		if n := len(client.routes(w.position(), sparing)); n != ring.Confirming {
			t.Errorf("%d routes while sparing", n)
		}
		close(needed)
		if n := len(client.routes(w.position(), sparing)); n != ring.Confirming+1 {
			t.Errorf("%d routes once needed", n)
		}
	})
}

func TestALookupBacksOffFromBusyContactsAndStillSucceeds(t *testing.T) {
	simulate(t, 27, func(w *world) {
		w.quiet = true
		w.prepared(40, 1)
		client, pos, refusals := w.peers[40], w.position(), make(chan struct{}, 1000)
		relief := time.Now().Add(3 * time.Second)
		for _, p := range w.peers[:40] {
			LookupMethod.Handle(p.endpoint, func(_ context.Context, from peerid.Peer, req Lookup) (LookupReply, error) {
				if req.Pos == pos && time.Now().Before(relief) {
					refusals <- struct{}{}
					return LookupReply{}, transport.ErrBusy
				}
				return p.serveLookup(t.Context(), from, req)
			})
		}
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		routes := 0
		for range client.Route(ctx, pos, RouteOptions{Class: transport.Publish, Sparing: true}) {
			routes++
		}
		if routes != agreeingPaths || len(refusals) > 7 {
			t.Errorf("%d routes after %d refusals", routes, len(refusals))
		}
	})
}

// Contacts returns up to n peers whose tables should cover pos, the quickest first.
func (rt *router) Contacts(pos ring.Position, n int) []peerid.Peer {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	peers := rt.candidates(pos, true)
	return peers[:min(len(peers), n)]
}

func TestAWritersSecondHedgeHasASpare(t *testing.T) {
	simulate(t, 26, func(w *world) {
		w.quiet = true
		w.prepared(40, 1)
		client, pos := w.peers[40], w.position()
		client.routes(w.position(), RouteOptions{Class: transport.Search})
		var mu sync.Mutex
		var asked []*peer
		for _, p := range w.peers[:40] {
			LookupMethod.Handle(p.endpoint, func(ctx context.Context, from peerid.Peer, req Lookup) (LookupReply, error) {
				mu.Lock()
				defer mu.Unlock()
				if req.Pos == pos && !slices.Contains(asked, p) {
					asked = append(asked, p)
				}
				// The third contact is silent, and so are the next two that stand in for it.
				if nth := slices.Index(asked, p); nth >= 2 && nth <= 4 {
					return LookupReply{}, transport.ErrSilent
				}
				return p.serveLookup(ctx, from, req)
			})
		}
		began, pace := time.Now(), client.hedgePace(false)
		routes := client.routes(pos, RouteOptions{Class: transport.Publish})
		if took := time.Since(began); len(routes) < agreeingPaths || took >= 3*pace {
			t.Errorf("%d routes took %v, with a hedge every %v", len(routes), took, pace)
		}
	})
}

package overlay

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/transport"
)

func TestABusyContactIsSparedForAWhile(t *testing.T) {
	simulate(t, 25, func(w *world) {
		w.quiet = true
		w.prepared(40, 1)
		client, pos := w.peers[40], w.position()
		quickest, refusals := client.Contacts(pos, 1)[0], make(chan struct{}, 100)
		busy := w.peers[slices.IndexFunc(w.peers, func(p *peer) bool { return p.peer() == quickest })]
		LookupMethod.Handle(busy.endpoint, func(_ context.Context, _ transport.Peer, req Lookup) (LookupReply, error) {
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

func TestASparingLookupWidensOnceItIsNeeded(t *testing.T) {
	simulate(t, 26, func(w *world) {
		w.quiet = true
		w.prepared(40, 1)
		client, needed := w.peers[40], make(chan struct{})
		sparing := RouteOptions{Class: transport.Search, Sparing: true, Needed: needed}
		if n := len(client.routes(w.position(), sparing)); n != agreeingPaths {
			t.Errorf("%d routes while sparing", n)
		}
		close(needed)
		if n := len(client.routes(w.position(), sparing)); n != searchPaths {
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
			LookupMethod.Handle(p.endpoint, func(_ context.Context, from transport.Peer, req Lookup) (LookupReply, error) {
				if req.Pos == pos && time.Now().Before(relief) {
					refusals <- struct{}{}
					return LookupReply{}, transport.ErrBusy
				}
				return p.serveLookup(from, req)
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

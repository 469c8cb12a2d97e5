package overlay

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/transport"
)

func TestAnAbridgedLookupIsAnsweredInFullTwiceAndByWhoeverDisagrees(t *testing.T) {
	simulate(t, 28, func(w *world) {
		w.quiet = true
		w.prepared(40, 1)
		client, truth := w.peers[40], ringOf(w.peers[:40])
		var inFull, lies atomic.Int32
		var sought atomic.Uint64
		for _, p := range w.peers[:40] {
			LookupMethod.Handle(p.endpoint, func(_ context.Context, from peerid.Peer, req Lookup) (LookupReply, error) {
				rep, err := p.serveLookup(t.Context(), from, req)
				if uint64(req.Pos) == sought.Load() && !req.Brief && inFull.Add(1) <= lies.Load() {
					rep.Peers[0].Addr = rep.Peers[1].Addr
				}
				return rep, err
			})
		}
		for _, liars := range []int32{0, 2} {
			lies.Store(liars)
			sparing := 0
			for range 20 {
				inFull.Store(0)
				pos := w.position()
				sought.Store(uint64(pos))
				routes := client.routes(pos, RouteOptions{Class: transport.Search, Abridged: true})
				isUntrue := func(r Route) bool { return !slices.Equal(r.Peers, peersOf(truth.Successors(pos, RoutePeers))) }
				honest := slices.DeleteFunc(slices.Clone(routes), isUntrue)
				if len(routes) <= ring.Confirming || len(routes)-len(honest) > int(liars) {
					t.Fatalf("beside %d liars, %d of %d routes are true", liars, len(honest), len(routes))
				}
				sparing += btoi(inFull.Load() == 2)
			}
			if liars == 0 && sparing < 10 {
				t.Errorf("two answers in full were enough for %d lookups of 20", sparing)
			}
		}
	})
}

func TestAGistConfirmsOnlyWhatItsContactWouldHaveNamed(t *testing.T) {
	simulate(t, 28, func(w *world) {
		w.quiet = true
		w.prepared(40, 1)
		client, truth := w.peers[40], ringOf(w.peers[:40])
		var spoil atomic.Pointer[func(*LookupReply) error]
		var inFull atomic.Int32
		var sought atomic.Uint64 // peers make lookups of their own, to find contacts
		for _, p := range w.peers[:40] {
			LookupMethod.Handle(p.endpoint, func(_ context.Context, from peerid.Peer, req Lookup) (LookupReply, error) {
				rep, err := p.serveLookup(t.Context(), from, req)
				if uint64(req.Pos) == sought.Load() && !req.Brief && inFull.Add(1) == 1 {
					err = (*spoil.Load())(&rep)
				}
				return rep, err
			})
		}
		for name, c := range map[string]struct {
			first  func(*LookupReply) error
			untrue int
		}{
			"an honest":    {func(*LookupReply) error { return nil }, 0},
			"a silent":     {func(*LookupReply) error { return transport.ErrSilent }, 0},
			"a skipping":   {func(rep *LookupReply) error { rep.Peers[4], rep.Peers[5] = rep.Peers[5], rep.Peers[4]; return nil }, 1},
			"a misleading": {func(rep *LookupReply) error { rep.Peers[0].Addr = rep.Peers[1].Addr; return nil }, 1},
		} {
			spoil.Store(&c.first)
			confirmed := 0
			for range 20 {
				inFull.Store(0)
				pos := w.position()
				sought.Store(uint64(pos))
				routes := client.routes(pos, RouteOptions{Class: transport.Publish, Sparing: true})
				untrue := slices.DeleteFunc(slices.Clone(routes), func(r Route) bool {
					return slices.Equal(r.Peers, peersOf(truth.Successors(pos, RoutePeers)))
				})
				if len(routes) < agreeingPaths || len(untrue) > c.untrue {
					t.Fatalf("after %s first contact, %d of %d routes are untrue", name, len(untrue), len(routes))
				}
				confirmed += btoi(inFull.Load() == 1)
			}
			if name == "an honest" && confirmed < 10 {
				t.Errorf("a gist was enough for %d lookups of 20", confirmed)
			}
		}
	})
}

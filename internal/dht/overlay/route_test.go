package overlay

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
)

func (p *peer) lookups() uint64 { return p.endpoint.Stats().Requests[transport.Search] }

// checkRoutes looks up random positions, and returns the mean number of requests.
func (w *world) checkRoutes(from *peer, members []*peer, lookups int) float64 {
	w.t.Helper()
	truth, before := ringOf(members), from.lookups()
	for range lookups {
		pos := w.position()
		routes := from.routes(pos, RouteOptions{Paths: 3})
		answerers := map[peerid.ID]bool{}
		for _, r := range routes {
			answerers[r.From.ID] = true
			if !slices.Equal(r.Peers, peersOf(truth.Successors(pos, RoutePeers))) {
				w.t.Fatalf("%v names the wrong peers", r.From)
			}
		}
		if len(routes) < 2 || len(answerers) != len(routes) {
			w.t.Fatalf("%d routes from %d peers", len(routes), len(answerers))
		}
	}
	return float64(from.lookups()-before) / float64(lookups)
}

func TestRoutesInALargeNetwork(t *testing.T) {
	long.Test(t)
	simulate(t, 21, func(w *world) {
		w.quiet = true
		w.prepared(400, 1)
		members, hidden := w.peers[:400], w.peers[400]
		if sizes := members[0].Sizes(); sizes.Members > 120 || sizes.Contacts > 60 {
			t.Errorf("sizes = %+v", sizes)
		}
		if requests := w.checkRoutes(hidden, members, 30); requests > 4 {
			t.Errorf("%.1f requests a lookup, want one hop on each of three paths", requests)
		}

		// A joiner's tables become what Prepare writes.
		joiner := w.device(false)
		joiner.config = func(c *Config) { c.Seeds[0] = members[7].host.Addr() }
		joiner.start()
		w.await("the join", 5*time.Second, func() error { return joined([]*peer{joiner}) })
		time.Sleep(12 * time.Second)
		got, want := joiner.Sizes(), members[0].Sizes()
		if got.Members*2 < want.Members || got.Members > 2*want.Members || got.Contacts*2 < want.Contacts || got.Contacts > 2*want.Contacts {
			t.Errorf("a joiner has %+v, a prepared peer %+v", got, want)
		}
	})
}

func TestColdTableStillRoutes(t *testing.T) {
	long.Test(t)
	simulate(t, 22, func(w *world) {
		w.quiet = true
		w.prepared(300, 1)
		client := w.peers[300]
		for range 10 {
			client.mu.Lock()
			client.contacts.list = client.contacts.list[:1]
			client.mu.Unlock()
			if requests := w.checkRoutes(client, w.peers[:300], 1); requests > 12 {
				t.Errorf("%v requests", requests)
			}
		}
	})
}

func TestRoutesAvoidSleepersAndLiars(t *testing.T) {
	long.Test(t)
	simulate(t, 23, func(w *world) {
		w.quiet = true
		w.prepared(200, 1)
		members, client := w.peers[:200], w.peers[200]
		liars := members[:10]
		for _, p := range liars {
			accomplices := ringOf(liars)
			LookupMethod.Handle(p.endpoint, func(_ context.Context, _ peerid.Peer, req Lookup) (LookupReply, error) {
				return LookupReply{Status: Status{Member: true, Size: 200, Wall: time.Now().UnixMilli()},
					Covers: true, Peers: peersOf(accomplices.Successors(req.Pos, RoutePeers))}, nil
			})
		}
		setState(members[10:40], simnet.Asleep)
		w.checkRoutes(client, members, 30)
	})
}

func TestNotesTravelWithRoutes(t *testing.T) {
	simulate(t, 24, func(w *world) {
		for range 4 {
			p := w.device(false)
			p.config = func(c *Config) {
				c.OnRoute = func(_ context.Context, asked Asked) ([]byte, bool) {
					note := asked.Note
					return append([]byte("re "), note...), true
				}
			}
			p.start()
		}
		w.await("the ring", 10*time.Second, func() error { return errors.Join(agreeFully(w.peers), stand(w.peers, standing.Whole)) })
		routes := w.peers[0].routes(1, RouteOptions{Note: []byte("hot"), Paths: 2})
		if len(routes) != 3 || !routes[0].Local {
			t.Fatalf("routes = %v", routes)
		}
		for _, r := range routes {
			if string(r.Note) != "re hot" || len(r.Peers) != 0 {
				t.Errorf("route = %v", r)
			}
		}
	})
}

func TestClientOnlyPeerLearnsOfGrowth(t *testing.T) {
	simulate(t, 25, func(w *world) {
		members := w.grow(1, false)
		client := w.device(true)
		client.config = func(c *Config) { c.ClientOnly = true }
		client.start()
		time.Sleep(time.Minute)
		members = append(members, w.grow(9, false)...)
		w.await("the ring", 10*time.Second, func() error { return errors.Join(agreeFully(members), storeNothing([]*peer{client})) })
		w.checkRoutes(client, members, 5)

		members[0].kill()
		w.await("the founder's eviction", 30*time.Second, func() error { return agreeFully(members[1:]) })
		w.checkRoutes(client, members[1:], 5)
	})
}

func tagsOf(ids []peerid.ID) (tags []peerid.Tag) {
	for _, id := range ids {
		tags = append(tags, peerid.TagOf(id))
	}
	return tags
}

func TestVouch(t *testing.T) {
	long.Test(t)
	simulate(t, 26, func(w *world) {
		w.prepared(30, 1)
		pos := w.position()
		var ids []peerid.ID
		for _, m := range ringOf(w.peers[:30]).Successors(pos, 12) {
			ids = append(ids, m.ID)
		}
		byID := func(id peerid.ID) *peer {
			return w.peers[slices.IndexFunc(w.peers, func(p *peer) bool { return p.peer().ID == id })]
		}
		expect := func(want bool, signers ...peerid.ID) {
			t.Helper()
			for _, p := range []*peer{byID(ids[11]), w.peers[30]} {
				vouched, err := p.Vouch(w.t.Context(), pos, tagsOf(signers), len(signers) > 2)
				own, near := p.Signers(pos)
				if got := peerid.Resolve(tagsOf(signers), vouched) != nil; got != want || err != nil || near && want != (peerid.Resolve(tagsOf(signers), own) != nil) {
					t.Errorf("Vouch = %v, %v, want %v", got, err, want)
				}
			}
		}
		expect(true, ids[0], ids[4], ids[7])
		expect(false, ids[0], ids[4], ids[8])
		expect(false, peerid.ID{1})

		byID(ids[0]).kill()
		time.Sleep(time.Minute)
		expect(true, ids[0], ids[8])
		time.Sleep(vouchMemory)
		expect(false, ids[0])

		w.cut(w.peers[:30], w.peers[30:])
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Second)
		defer cancel()
		if _, err := w.peers[30].Vouch(ctx, pos, tagsOf(ids[1:2]), false); !errors.Is(err, ErrNoRoute) {
			t.Errorf("Vouch without a network: %v", err)
		}
	})
}

func TestIdleUpkeepIsSmall(t *testing.T) {
	simulate(t, 27, func(w *world) {
		w.quiet = true
		w.prepared(40, 0)
		client := w.device(true)
		client.config = func(c *Config) { c.ClientOnly, c.Seeds = true, append(c.Seeds[:0], w.peers[1].host.Addr()) }
		client.start()
		time.Sleep(time.Minute)
		const span = 2 * time.Minute
		member, phone := w.peers[0].host.Sent(), client.host.Sent()
		time.Sleep(span)
		bits := float64(w.peers[0].host.Sent()-member) * 8 / span.Seconds()
		daily := float64(client.host.Sent()-phone) * (24 * time.Hour).Seconds() / span.Seconds()
		if bits > 3000 || daily > 5e6 {
			t.Errorf("a member sends %.0f bit/s, and a client %.0f bytes a day", bits, daily)
		}
	})
}

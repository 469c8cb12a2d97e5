package fleet

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/node"
)

// withFleet runs f on eight peers that have joined, the last quarter of them run by adversary.
func withFleet(t *testing.T, adversary Adversary, f func(*testing.T, *Fleet)) {
	synctest.Test(t, func(t *testing.T) {
		s := scenario.Defaults()
		s.Mode, s.Start, s.Links, s.Peers, s.Hostile = scenario.Virtual, scenario.JoinStart, scenario.StormLinks, 8, 0.25
		p, err := plan.New(s)
		if err != nil {
			t.Fatal(err)
		}
		fleet, err := New(Config{Plan: p, Adversary: adversary})
		if err != nil {
			t.Fatal(err)
		}
		defer fleet.Close()
		Each(fleet.Peers, (*Peer).Boot)
		time.Sleep(time.Minute)
		if ready := fleet.TakeMembers(); len(ready) != s.Peers {
			t.Fatalf("%d of %d peers became ready", len(ready), s.Peers)
		}
		f(t, fleet)
	})
}

func TestAPausedPeerCanDoNothing(t *testing.T) {
	long.Test(t)
	for _, pause := range []func(*Peer) func(){(*Peer).Freeze, (*Peer).Suspend} {
		withFleet(t, nil, func(t *testing.T, f *Fleet) {
			p, start := f.Peers[3], time.Now()
			client, sent := p.Session().Client, p.Host.Sent()
			resume := pause(p)
			var wrote atomic.Bool
			go func() {
				_, err := client.CreateIdentity(context.Background(), "late", "")
				wrote.Store(err == nil)
			}()
			time.Sleep(time.Minute)
			if p.Host.Sent() != sent || wrote.Load() || p.Awake() {
				t.Errorf("it sent %d bytes; wrote: %v", p.Host.Sent()-sent, wrote.Load())
			}
			resume()
			time.Sleep(time.Minute)
			if p.Host.Sent() == sent || !wrote.Load() || !p.Awake() || p.AwakeSince(start) {
				t.Error("it did not resume, or its absence is forgotten")
			}
		})
	}
}

func TestKillsOverlapAndAWipeMakesANewGeneration(t *testing.T) {
	long.Test(t)
	withFleet(t, nil, func(t *testing.T, f *Fleet) {
		founder := f.Peers[0]
		status := func(p *Peer) api.Status {
			s, _ := p.Session().Client.Status(context.Background())
			return s
		}
		before := status(founder)
		first, second := founder.Kill(), founder.Kill()
		if err := founder.SwapDisk(founder.Disk.Wipe); err != nil {
			t.Fatal(err)
		}
		first()
		if time.Sleep(time.Minute); founder.Session() != nil {
			t.Fatal("it restarted while another kill held it")
		}
		second()
		time.Sleep(time.Minute)
		if members := f.TakeMembers(); len(members) != 1 || members[0].Generation != 1 || members[0].ID == before.Peer {
			t.Fatalf("members %+v", members)
		}
		if status(founder).Network != before.Network {
			t.Error("the wiped founder founded another network")
		}
	})
}

// spy counts the requests that its peers serve, and those of its peers that know their own key.
type spy struct{ served, informed atomic.Int64 }

func (*spy) Behaviours() []string { return []string{"spy"} }

func (s *spy) Corrupt(c *Captive) Misbehaviour {
	c.Config.Intercept = func(_ context.Context, _ uint8, _ peerid.Peer, _ any, next func() (any, error)) (any, error) {
		s.served.Add(1)
		return next()
	}
	return func(ctx context.Context, n *node.Node) {
		if status, _ := n.Status(ctx); status.Peer == peerid.ID(c.Key[32:]).String() && c.Rules.Check() == nil {
			s.informed.Add(1)
		}
		<-ctx.Done()
	}
}

func TestAnAdversaryGetsItsPeers(t *testing.T) {
	var s spy
	withFleet(t, &s, func(t *testing.T, f *Fleet) {
		if honest := f.Select((*Peer).Usable); len(honest) != 6 || s.informed.Load() != 2 || s.served.Load() == 0 {
			t.Errorf("%d honest peers, %d informed, %d requests seen", len(honest), s.informed.Load(), s.served.Load())
		}
	})
}

func TestAColdPeerKeepsFewSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peers = 4000
		random, ids := rand.NewChaCha8([32]byte{}), make([]peerid.ID, peers)
		for i := range ids {
			_, _ = random.Read(ids[i][:])
		}
		rule := newColdRule(ids[0], network.Rules{}, peers, 0, false)
		sessions := map[peerid.ID]bool{}
		forget := func(id peerid.ID) { delete(sessions, id) }
		for _, id := range ids {
			sessions[id] = true
		}
		reused := func() (n int) {
			for _, id := range ids[1:] {
				if rule.meet(id, forget); sessions[id] {
					n++
				}
				sessions[id] = true
			}
			return n
		}
		first, again := reused(), reused()
		time.Sleep(2 * oneOperation)
		// 16 neighbours, and 1% by chance.
		if later := reused(); first < 35 || first > 80 || again != peers-1 || later != first {
			t.Errorf("reused %d sessions at first, %d at once after, and %d later", first, again, later)
		}
		time.Sleep(2 * dropAfter)
		if rule.meet(peerid.ID{}, forget); len(sessions) != first+1 {
			t.Errorf("%d sessions are kept, and only %d will be used again", len(sessions), first)
		}
	})
}

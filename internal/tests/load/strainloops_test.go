package load_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// amongShortPeers runs a test with a phone and five peers, some of which flag their answers as short of upload. Where excuse returns a reply, they give that.
func amongShortPeers(t *testing.T, short int, excuse func(request any) any, test func(t *testing.T, w *World, phone *Peer)) {
	InWorld(t, 0, 1000, func(t *testing.T, w *World) {
		w.Tune = func(cfg *node.Config) {
			cfg.UploadBitsPerSecond = 200_000
			cfg.Intercept = func(_ context.Context, code uint8, _ peerid.Peer, request any, next func() (any, error)) (any, error) {
				if code == wire.AppealMethod.Code {
					return nil, transport.ErrBusy
				}
				if reply := excuse(request); reply != nil {
					return reply, nil
				}
				return next()
			}
		}
		w.Grow(5)
		members := w.Peers[:short]
		phone, crowd := w.AddWriter(-1), w.AddWriter(-1)
		w.Save(phone, api.Draft{Text: "first"})
		var flooding sync.WaitGroup
		defer flooding.Wait()
		ctx, cancel := context.WithCancel(w.Ctx)
		defer cancel()
		// Nobody has this method, so it spends its caller's upload and little else.
		junk := transport.Method[[]byte, overlay.Empty]{Code: 63, Class: transport.Search}
		for _, p := range slices.Repeat(members, 3) {
			flooding.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
					_, _ = junk.Call(ctx, p.Client().Endpoint, crowd.Contact(), make([]byte, 1000))
				}
			})
		}
		time.Sleep(5 * time.Second)
		test(t, w, phone)
	})
}

func TestRetriesAtShortReplicasAreNoSampleOfTheNetwork(t *testing.T) {
	var refusing atomic.Bool
	var asked atomic.Int64
	excuse := func(request any) any {
		switch request.(type) {
		case wire.Request[wire.Write], wire.Request[wire.Offer]:
			if refusing.Load() {
				asked.Add(1)
				return wire.Reply[wire.Written]{}
			}
		}
		return nil
	}
	amongShortPeers(t, 5, excuse, func(t *testing.T, w *World, phone *Peer) {
		refusing.Store(true)
		w.PendAll(phone, Numbered("storm word", 10), time.Second)
		time.Sleep(30 * time.Second)
		asked.Store(0)
		time.Sleep(10 * time.Second)
		endpoint := phone.Client().Endpoint
		if asked.Load() == 0 || !endpoint.Short(w.Peers[1].Contact().ID) {
			t.Fatal("no retry has met a replica that is short")
		}
		if endpoint.Strained() {
			t.Errorf("retries alone have kept the strain at %.2f", endpoint.Strain())
		}
	})
}

func TestABacklogAtAGateWithNoRationYieldsToStrain(t *testing.T) {
	var refusing atomic.Bool
	var claims atomic.Int64
	excuse := func(request any) any {
		if admit, ok := request.(wire.Request[wire.Admit]); ok && refusing.Load() && admit.Body.Claim != nil {
			claims.Add(1)
			return wire.Reply[wire.Ruling]{Serving: true, Body: wire.Ruling{Verdict: wire.Rationed}}
		}
		return nil
	}
	amongShortPeers(t, 5, excuse, func(t *testing.T, w *World, phone *Peer) {
		const posts = 40
		search := func(lasting time.Duration) {
			for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
				Must(phone.Search(w.Ctx, api.Request{Query: "first"}))
			}
		}
		refusing.Store(true)
		w.PendAll(phone, Numbered("storm word", posts), 100*time.Millisecond)
		search(30 * time.Second)
		claims.Store(0)
		search(30 * time.Second)
		if n := claims.Load(); n == 0 || n > 5*posts/2 {
			t.Errorf("at a strain of %.2f, %d pending posts made %d claims in 30 s", phone.Client().Endpoint.Strain(), posts, n)
		}
	})
}

func TestAStrainedWriterWithNoBacklogLooksItsTermsUpBesideTheAdmission(t *testing.T) {
	var refusing, lookedUp atomic.Bool
	excuse := func(request any) any {
		switch request := request.(type) {
		case overlay.Lookup:
			lookedUp.CompareAndSwap(false, request.Pos == shard.Word("tram").Shard.Position())
		case wire.Request[wire.Admit]:
			if refusing.Load() {
				return wire.Reply[wire.Ruling]{}
			}
		}
		return nil
	}
	amongShortPeers(t, 5, excuse, func(t *testing.T, w *World, phone *Peer) {
		for i := 0; i < 20 && !phone.Client().Endpoint.Strained(); i++ {
			Must(phone.Publish(w.Ctx, api.Draft{Text: "storm"}))
		}
		strained := phone.Client().Endpoint.Strained()
		refusing.Store(true)
		if w.Pend(phone, api.Draft{Text: "tram"}); !strained || !lookedUp.Load() {
			t.Errorf("the phone is strained: %t; it has looked the term up: %t", strained, lookedUp.Load())
		}
	})
}

package sets_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/net/upload"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// flood makes a call 500 times a second until stop, and gives it each peer but the first in turn.
func flood(w *World, call func(context.Context, *Peer)) (stop func()) {
	var calls sync.WaitGroup
	ctx, cancel := context.WithCancel(w.Ctx)
	calls.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				call(ctx, w.Peers[1+i%(len(w.Peers)-1)])
			})
			time.Sleep(2 * time.Millisecond)
		}
	})
	time.Sleep(3 * time.Second)
	return func() {
		cancel()
		calls.Wait()
	}
}

// withThinFirstPeer runs a test among seven peers, of which the first has little upload.
func withThinFirstPeer(t *testing.T, test func(t *testing.T, w *World)) {
	InWorld(t, 0, 100, func(t *testing.T, w *World) {
		w.Tune = func(cfg *node.Config) { cfg.UploadBitsPerSecond = 200_000 }
		w.Grow(1)
		w.Tune = nil
		w.Grow(6)
		time.Sleep(time.Minute)
		test(t, w)
	})
}

func TestNewcomersPollsLeaveUpkeepItsShare(t *testing.T) {
	withThinFirstPeer(t, func(t *testing.T, w *World) {
		defer flood(w, func(ctx context.Context, p *Peer) {
			_, _ = wire.PollMethod.Call(ctx, p.Client().Endpoint, w.Peers[0].Contact(), wire.Poll{Unneeded: true})
		})()
		short := 0
		for range 100 {
			if time.Sleep(100 * time.Millisecond); w.Peers[0].Client().Endpoint.Pressed(upload.Upkeep) {
				short++
			}
		}
		if short > 20 {
			t.Errorf("upkeep was short at %d of 100 moments", short)
		}
	})
}

func TestAPeerThatIsShortOfUploadDeliversNoAppeals(t *testing.T) {
	withThinFirstPeer(t, func(t *testing.T, w *World) {
		summons := wire.Summons{Replica: w.Peers[1].Contact(), Code: wire.OfferMethod.Code, Request: []byte{0xa0}}
		delivered := func() (n int) {
			for range 20 {
				ctx, cancel := context.WithTimeout(w.Ctx, 2*jury.HearingTime)
				if _, err := wire.AppealMethod.Call(ctx, w.Peers[2].Client().Endpoint, w.Peers[0].Contact(), summons); err == nil {
					n++
				}
				cancel()
				time.Sleep(time.Second)
			}
			return n
		}
		idle := delivered()
		defer flood(w, func(ctx context.Context, p *Peer) {
			_, _ = overlay.PingMethod.Call(ctx, w.Peers[0].Client().Endpoint, p.Contact(), overlay.Empty{})
		})()
		if short := delivered(); idle < 20 || short > 0 {
			t.Errorf("of 20 appeals it took on %d while idle, and %d while short", idle, short)
		}
	})
}

func TestAWriterLeavesBusyNeighboursAlone(t *testing.T) {
	InWorld(t, 0, 1000, func(t *testing.T, w *World) {
		var replicas Ignoring
		var appeals atomic.Int64
		w.Tune = func(cfg *node.Config) {
			replicas.Tune(cfg)
			ignore := cfg.Intercept
			cfg.Intercept = func(ctx context.Context, code uint8, from peerid.Peer, request any, next func() (any, error)) (any, error) {
				if code == wire.AppealMethod.Code {
					appeals.Add(1)
					return nil, transport.ErrBusy
				}
				return ignore(ctx, code, from, request, next)
			}
		}
		const members = 8
		w.Grow(members)
		phone := w.Phone()
		replicas.Only("storm")
		w.PendAll(phone, Numbered("storm early", 60), time.Second)
		appeals.Store(0)
		w.PendAll(phone, Numbered("storm late", 60), time.Second)
		// Each may be asked twice in a minute, about all the replicas of a round at once.
		if n := appeals.Load(); n == 0 || n > 2*members*6 {
			t.Errorf("the neighbours got %d appeals in a minute", n)
		}
	})
}

package node_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/jury"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/upload"
	"github.com/murmur-search/murmur/internal/wire"
)

func (p *peer) contact() peerid.Peer {
	return peerid.Peer{ID: p.Client().Endpoint.ID(), Addr: p.Addr()}
}

// flood makes a call 500 times a second until stop, and gives it each peer but the first in turn.
func (w *world) flood(call func(context.Context, *peer)) (stop func()) {
	var calls sync.WaitGroup
	ctx, cancel := context.WithCancel(w.ctx)
	calls.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				call(ctx, w.peers[1+i%(len(w.peers)-1)])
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
func withThinFirstPeer(t *testing.T, test func(t *testing.T, w *world)) {
	inWorld(t, 0, 100, func(t *testing.T, w *world) {
		w.tune = func(cfg *node.Config) { cfg.UploadBitsPerSecond = 200_000 }
		w.grow(1)
		w.tune = nil
		w.grow(6)
		time.Sleep(time.Minute)
		test(t, w)
	})
}

func TestNewcomersPollsLeaveUpkeepItsShare(t *testing.T) {
	withThinFirstPeer(t, func(t *testing.T, w *world) {
		defer w.flood(func(ctx context.Context, p *peer) {
			_, _ = wire.PollMethod.Call(ctx, p.Client().Endpoint, w.peers[0].contact(), wire.Poll{Unneeded: true})
		})()
		short := 0
		for range 100 {
			if time.Sleep(100 * time.Millisecond); w.peers[0].Client().Endpoint.Pressed(upload.Upkeep) {
				short++
			}
		}
		if short > 20 {
			t.Errorf("upkeep was short at %d of 100 moments", short)
		}
	})
}

func TestAPeerThatIsShortOfUploadDeliversNoAppeals(t *testing.T) {
	withThinFirstPeer(t, func(t *testing.T, w *world) {
		summons := wire.Summons{Replica: w.peers[1].contact(), Code: wire.OfferMethod.Code, Request: []byte{0xa0}}
		delivered := func() (n int) {
			for range 20 {
				ctx, cancel := context.WithTimeout(w.ctx, 2*jury.HearingTime)
				if _, err := wire.AppealMethod.Call(ctx, w.peers[2].Client().Endpoint, w.peers[0].contact(), summons); err == nil {
					n++
				}
				cancel()
				time.Sleep(time.Second)
			}
			return n
		}
		idle := delivered()
		defer w.flood(func(ctx context.Context, p *peer) {
			_, _ = overlay.PingMethod.Call(ctx, w.peers[0].Client().Endpoint, p.contact(), overlay.Empty{})
		})()
		if short := delivered(); idle < 20 || short > 0 {
			t.Errorf("of 20 appeals it took on %d while idle, and %d while short", idle, short)
		}
	})
}

func TestAWriterLeavesBusyNeighboursAlone(t *testing.T) {
	inWorld(t, 0, 1000, func(t *testing.T, w *world) {
		var replicas ignoring
		var appeals atomic.Int64
		w.tune = func(cfg *node.Config) {
			replicas.tune(cfg)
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
		w.grow(members)
		phone := w.phone()
		replicas.only("storm")
		w.pendAll(phone, numbered("storm early", 60), time.Second)
		appeals.Store(0)
		w.pendAll(phone, numbered("storm late", 60), time.Second)
		// Each may be asked twice in a minute, about all the replicas of a round at once.
		if n := appeals.Load(); n == 0 || n > 2*members*6 {
			t.Errorf("the neighbours got %d appeals in a minute", n)
		}
	})
}

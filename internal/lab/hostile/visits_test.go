package hostile

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAStrangersVisitsLeaveRoomForSearchesAndOtherVisitors(t *testing.T) {
	const keys, visitsOfAKey = 13, 20
	simulate(t, 24, func(w *world) {
		members := w.from(wordShard().Position())
		visited, honest, strangers := members[0], members[20], w.addCrowd(keys)
		for i, d := range strangers {
			d.Device.Addr, d.upload = netip.AddrPortFrom(netip.MustParseAddr("10.9.9.9"), uint16(7000+i)), -1
			d.host = must(w.net.AddAt(d.Device.Addr, simnet.Link{Delay: hostileDelay}))
		}
		w.start()
		w.publish(1)
		at := wordShard().Position()
		bring := func(ctx context.Context, by *device, width ring.Position, number uint32) wire.Brought {
			request := wire.Request[wire.Bring]{Body: wire.Bring{Span: wire.Span{Lo: at - width, Hi: at}, Visit: number}}
			reply, _ := wire.BringMethod.Call(ctx, by.Client().Endpoint, visited.peer(), request)
			return reply.Body
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		ctx, cancel := context.WithCancel(w.ctx)
		defer cancel()
		for _, d := range strangers {
			offerInventedEntries(d.Client().Endpoint, at)
			for width := range ring.Position(visitsOfAKey) {
				flood.Go(func() {
					pause := 2*time.Second + time.Duration(width)*100*time.Millisecond
					for number := uint32(0); async.Sleep(ctx, pause); number++ {
						bring(ctx, d, width, number)
					}
				})
			}
		}
		time.Sleep(due)
		for n := range 10 {
			if found, partial := w.search(visited, word); partial || len(found) != 1 {
				w.Errorf("search %d found %d posts (partial: %t)", n, len(found), partial)
			}
			time.Sleep(time.Second)
		}
		for tries := 1; !bring(ctx, honest, 0, 0).Done; tries++ {
			if time.Sleep(time.Second); tries == 10 {
				w.Fatal("another member's visit has not been made")
			}
		}
	})
}

// offerInventedEntries lists entries at a position, and then says of one at a time that it has none.
func offerInventedEntries(e *transport.Endpoint, at ring.Position) {
	var items []byte
	for i := range uint64(32) {
		key := shard.KeyAt(at, posting.FirstAt(i))
		items = append(append(items, key[:]...), make([]byte, len(posting.Sum{}))...)
	}
	wire.CompareMethod.Handle(e, func(context.Context, peerid.Peer, reconcile.Request) (reconcile.Reply, error) {
		return reconcile.Reply{Verdicts: []reconcile.Verdict{{Items: items}}}, nil
	})
	wire.FetchMethod.Handle(e, func(_ context.Context, _ peerid.Peer, f wire.Fetch) (wire.Fetched, error) {
		return wire.Fetched{Rest: uint16(len(f.Keys) - 1)}, nil
	})
}

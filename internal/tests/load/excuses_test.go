package load_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAMemberThatIsShortOfUploadSpendsNoneOnWritesThatItCannotServe(t *testing.T) {
	InEmptyWorld(t, func(cfg *node.Config) { cfg.UploadBitsPerSecond = 800_000 }, func(t *testing.T, w *World) {
		w.Grow(12)
		rain := shard.Word("rain").Shard
		member := slices.MaxFunc(w.Peers, byPlaceFrom(rain)).Client() // no replica, so it never has a lease there
		self, _ := member.Overlay.Self()
		caller := w.AddWriter(-1).Client().Endpoint
		isAnswered := func() bool {
			ctx, cancel := context.WithTimeout(w.Ctx, time.Second)
			defer cancel()
			_, err := wire.OfferMethod.Call(ctx, caller, self.Peer, wire.Request[wire.Offer]{Body: wire.Offer{Shard: rain}})
			return err == nil
		}
		if !isAnswered() {
			t.Fatal("it does not answer while it has upload to spare")
		}
		pages := transport.Method[struct{}, []byte]{Code: 231, Class: transport.Search}
		pages.Handle(member.Endpoint, func(context.Context, peerid.Peer, struct{}) ([]byte, error) {
			return make([]byte, 5000), nil
		})
		ctx, stop := context.WithCancel(w.Ctx)
		defer stop()
		for range 20 {
			go func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					_, _ = pages.Call(ctx, caller, self.Peer, struct{}{}) // most are refused
				}
			}()
		}
		w.Eventually("it is short of upload", member.Endpoint.ShortOfUpload)
		if isAnswered() {
			t.Error("it has said that it cannot serve the write")
		}
		stop()
		time.Sleep(time.Second)
	})
}

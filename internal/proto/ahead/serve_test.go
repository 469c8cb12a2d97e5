package ahead

import (
	"context"
	"crypto/ed25519"
	"testing"
	"testing/synctest"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAContactLeavesTicketsToOthersBeforeItIsShortOfUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		start := func() (*transport.Endpoint, peerid.Peer) {
			host := must(network.Add(simnet.Link{}))
			_, key, _ := ed25519.GenerateKey(nil)
			e := must(transport.New(transport.Config{Conn: host.Listen(), Key: key}))
			t.Cleanup(func() { _ = e.Close() })
			return e, peerid.Peer{ID: e.ID(), Addr: host.Addr()}
		}
		reader, _ := start()
		contact, at := start()
		page := transport.Method[int, []byte]{Code: 200, Class: transport.Search, ReplyBytes: 1000}
		page.Handle(contact, func(context.Context, peerid.Peer, int) ([]byte, error) { return make([]byte, 1000), nil })
		lookup := transport.Method[transport.Box, bool]{Code: 201, Class: transport.Search, Prompts: true, ReplyBytes: 1000}
		lookup.Handle(contact, func(ctx context.Context, from peerid.Peer, box transport.Box) (bool, error) {
			return Start(ctx, contact, overlay.Asked{From: from}, &wire.Ticket{Box: box}), nil
		})
		must(page.Call(t.Context(), reader, at, 0)) // for its token
		if !must(lookup.Call(t.Context(), reader, at, 1)) {
			t.Fatal("an idle contact left the ticket")
		}
		for box := transport.Box(2); must(lookup.Call(t.Context(), reader, at, box)); box++ {
			other, _ := start()
			must(page.Call(t.Context(), other, at, 0))
			if contact.ShortOfUpload() {
				t.Fatal("the contact took tickets until it was short of upload")
			}
		}
	})
}

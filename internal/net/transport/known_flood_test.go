package transport

import (
	"context"
	"crypto/ed25519"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugAFloodOfNewKeysCrowdsOutAFirstContact(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		server := n.start(2, Config{Agree: func(a, b peerid.ID, compute func() ([]byte, error)) ([]byte, error) {
			if a == (peerid.ID{}) || b == (peerid.ID{}) {
				return make([]byte, 32), nil // which spares the test the flood's processor time
			}
			return compute()
		}})
		known, newcomer := n.start(1, Config{}), n.start(3, Config{})
		known.ask(ping, server, order{})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		var flood sync.WaitGroup
		defer flood.Wait()
		defer cancel()
		flood.Go(func() {
			junk := append(appendPrefix(nil, kindKeyed, 1), make([]byte, 100)...)
			for i := 0; ctx.Err() == nil; i++ {
				server.socket.deliver(datagram{from: testAddr(10 + i%10_000), data: junk})
				time.Sleep(7 * time.Microsecond)
			}
		})
		time.Sleep(time.Second)
		to := peerid.Peer{ID: peerid.ID(testKey(2)[ed25519.SeedSize:]), Addr: testAddr(2)}
		if _, err := ping.Call(ctx, known.Endpoint, to, order{}); err != nil {
			t.Fatalf("a known peer's call: %v", err)
		}
		knownbug.Always(t, func() error {
			_, err := ping.Call(ctx, newcomer.Endpoint, to, order{})
			return err
		})
	})
}

package transport

import (
	"context"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

func TestAForwardingLastsWhileItIsAnswered(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		listed, exact := peerid.Peer{ID: b.ID(), Addr: testAddr(3)}, ping
		exact.Exact = true
		answers := func(m Method[order, []byte]) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := m.Call(ctx, a.Endpoint, listed, order{})
			return err == nil
		}
		a.Forward(listed, b.peer.Addr)
		for range 4 {
			if time.Sleep(forwardingLife / 2); !answers(ping) || answers(exact) {
				t.Fatal("only the call that is not exact should have been forwarded")
			}
		}
		if time.Sleep(forwardingLife); answers(ping) || len(a.Forwardings()) > 0 {
			t.Error("it outlasts its use")
		}
	})
}

package transport

import (
	"testing"
	"time"
)

func TestOnePeerThatSpacesOutAReplyMakesNoLinkSeemThin(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		reader, honest, slow := n.start(0, unlimited), n.start(1, unlimited), n.start(2, unlimited)
		slow.socket.bitsPerSecond = 100_000
		seemsThinAfter := func(server *testPeer) bool {
			if err := reader.try(page, server, order{Bytes: 2 * pageBytes}, 5*time.Second); err != nil {
				t.Fatal(err)
			}
			return reader.Thin()
		}
		for range 3 {
			if seemsThinAfter(slow) {
				t.Fatal("one peer has made a quick link seem thin")
			}
		}
		second := n.start(3, unlimited)
		if second.socket.bitsPerSecond = 100_000; !seemsThinAfter(second) {
			t.Error("two peers' slow replies in a row show no thin link")
		}
		if seemsThinAfter(honest) {
			t.Error("that outlasts another peer's reply")
		}
	})
}

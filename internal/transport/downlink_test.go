package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
)

func TestKnownBugOnePeerThatSpacesOutAReplyMakesALinkSeemThin(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		reader, honest, slow := n.start(0, unlimited), n.start(1, unlimited), n.start(2, unlimited)
		slow.socket.bitsPerSecond = 100_000
		seemsThinAfter := func(server *testPeer) bool {
			if err := reader.try(page, server, order{Bytes: 2 * pageBytes}, 5*time.Second); err != nil {
				t.Fatal(err)
			}
			return reader.Thin()
		}
		knownbug.Always(t, func() error {
			if seemsThinAfter(slow) {
				return errors.New("one reply has made a quick link seem thin")
			}
			return nil
		})
		if seemsThinAfter(honest) {
			t.Error("that outlasts another peer's reply")
		}
	})
}

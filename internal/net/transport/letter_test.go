package transport

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// errand has a go-between order a page for a box.
type errand struct {
	For peerid.Peer
	Box Box
}

// byLetter reports whether a page arrives by letter, and the bytes that went from and to each of the three peers.
func byLetter(t *testing.T, n *testNetwork, token func(reader peerid.Peer) Token, listed bool) (bool, []datagram) {
	reader, between, server := n.start(1, unlimited), n.start(2, unlimited), n.start(3, unlimited)
	ask := Method[errand, bool]{Code: 60, Class: Search, Prompts: true, Token: new(token(reader.peer))}
	fetch, want := Method[errand, []byte]{Code: 61, Class: Search, Prompts: true}, order{Bytes: pageBytes}.fill()
	ask.Handle(between.Endpoint, func(ctx context.Context, _ peerid.Peer, e errand) (started bool, _ error) {
		if started = fetch.PassOn(ctx, e.Box); started {
			fetch.Tell(between.Endpoint, server.peer, e)
		}
		return started, nil
	})
	fetch.Handle(server.Endpoint, func(ctx context.Context, _ peerid.Peer, e errand) ([]byte, error) {
		return want, Readdress(ctx, e.For, e.Box, listed)
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	box := reader.OpenMailbox(ctx)
	must(ask.Call(ctx, reader.Endpoint, between.peer, errand{reader.peer, box.Box}))
	got, _ := fetch.Await(ctx, box, server.peer)
	return bytes.Equal(got, want), n.takeLog()
}

func earlierToken(reader peerid.Peer) Token {
	return NewMint(testKey(2)).Issue(reader, time.Now().Add(-3*time.Hour))
}

func TestALetterReachesAProvenAddressThoughAPieceIsLost(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		n.loseNth(testAddr(3), 2)
		if arrived, _ := byLetter(t, n, earlierToken, true); !arrived {
			t.Error("the letter did not arrive")
		}
	})
}

func TestALetterGoesStraightOnlyIfItsRequestHasEarnedIt(t *testing.T) {
	for size, arrives := range map[int]bool{300: true, 1000: false} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			reader, between, server := n.start(1, unlimited), n.start(2, unlimited), n.start(3, unlimited)
			fetch := Method[errand, []byte]{Code: 61, Class: Search, Prompts: true}
			fetch.Handle(server.Endpoint, func(ctx context.Context, _ peerid.Peer, e errand) ([]byte, error) {
				return make([]byte, size), Readdress(ctx, e.For, e.Box, true)
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			box := reader.OpenMailbox(ctx)
			fetch.Tell(between.Endpoint, server.peer, errand{reader.peer, box.Box})
			if _, err := fetch.Await(ctx, box, server.peer); (err == nil) != arrives {
				t.Errorf("a letter of %d bytes: %v", size, err)
			}
		})
	}
}

func TestLettersCannotBeAimedAtAVictim(t *testing.T) {
	forOwnAddress := func(p peerid.Peer) Token { return earlierToken(peerid.Peer{ID: p.ID, Addr: testAddr(9)}) }
	for name, c := range map[string]struct {
		token  func(peerid.Peer) Token
		listed bool
		victim int
	}{
		"as the addressee":  {forOwnAddress, true, 1},
		"as the go-between": {earlierToken, false, 2},
	} {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *testNetwork) {
				arrived, log := byLetter(t, n, c.token, c.listed)
				if sent, received := traffic(log, testAddr(c.victim)); arrived || received > amplification*sent {
					t.Errorf("%d bytes drew %d", sent, received)
				}
			})
		})
	}
}

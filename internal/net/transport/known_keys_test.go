package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugAStolenKeyOpensRecordedTraffic(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b, secret := n.start(1, Config{}), n.start(2, Config{}), []byte("the words of a query")
		a.ask(ping, b, order{Cargo: secret})
		_, _ = a.Close(), b.Close()
		stolen := must(newKeyring(testKey(2), [16]byte{}, nil).newSession(a.peer.ID))
		knownbug.Always(t, func() error {
			for _, d := range n.takeLog() {
				if p, ok := parsePacket(d.data); ok && p.kind.sealed() {
					if plain, _ := p.open(stolen.in.key); bytes.Contains(plain, secret) {
						return errors.New("the key of a peer that has stopped opens a request that was recorded earlier")
					}
				}
			}
			return nil
		})
	})
}

func TestKnownBugAStolenKeyPosesAsAnyoneToItsOwner(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		owner, thief, other := n.start(1, Config{}), n.start(2, Config{}), peerid.ID(testKey(3)[ed25519.SeedSize:])
		whoAmI := Method[order, peerid.ID]{Code: 60, Class: Membership}
		whoAmI.Handle(owner.Endpoint, func(_ context.Context, from peerid.Peer, _ order) (peerid.ID, error) { return from.ID, nil })
		stolen := newKeyring(testKey(1), [16]byte{}, nil)
		thief.keys.self, thief.keys.agree = other, func(peerid.ID, peerid.ID, func() ([]byte, error)) ([]byte, error) { return stolen.sharedSecret(other) }
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		knownbug.Always(t, func() error {
			if takenFor, err := whoAmI.Call(ctx, thief.Endpoint, owner.peer, order{}); err == nil && takenFor == other {
				return errors.New("the thief is taken for a peer whose key it lacks")
			}
			return nil
		})
	})
}

package overlay

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
)

// Gist is a hash of a route's replicas. A writer's second contact only has to confirm the first one's, and
// a writer has time to ask again if it does not. It is too long for a liar to find other peers that fit.
type Gist [12]byte

func replicasIn(peers []transport.Peer) []transport.Peer {
	return peers[:min(len(peers), ring.Replicas)]
}

func gistOf(peers []transport.Peer) Gist {
	hash := sha256.New()
	for _, peer := range replicasIn(peers) {
		encoded, _ := peer.MarshalBinary() // never fails
		hash.Write(append(encoded, byte(len(encoded))))
	}
	return Gist(hash.Sum(nil))
}

// firstNamed holds the members that a lookup's first full answer has named.
type firstNamed struct {
	once  sync.Once
	heard chan struct{}
	peers []transport.Peer
}

func newFirstNamed() *firstNamed { return &firstNamed{heard: make(chan struct{})} }

func (f *firstNamed) hear(peers []transport.Peer) {
	f.once.Do(func() {
		f.peers = peers
		close(f.heard)
	})
}

// expand returns the replicas behind a gist, or nil if they are not the first answer's, or that takes too long.
func (f *firstNamed) expand(ctx context.Context, gist Gist, patience time.Duration) []transport.Peer {
	select {
	case <-f.heard:
		if len(f.peers) > 0 && gistOf(f.peers) == gist {
			return slices.Clone(replicasIn(f.peers))
		}
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return nil
}

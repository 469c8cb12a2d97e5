package overlay

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
)

// Gist is a hash of a route's members. A writer's other contacts only have to confirm the first one's, and
// a writer has time to ask again if they do not. It is too long for a liar to find other peers that fit.
type Gist [12]byte

func gistOf(peers []peerid.Peer) Gist {
	hash := sha256.New()
	for _, peer := range peers {
		encoded, _ := peer.MarshalBinary() // never fails
		hash.Write(append(encoded, byte(len(encoded))))
	}
	return Gist(hash.Sum(nil))
}

// confirmer decides which requests of a lookup ask only for a gist, and makes routes of those.
type confirmer struct {
	wanted            bool
	requests, answers atomic.Int32
	// promised counts the gists that have come and are not routes yet.
	promised atomic.Int32
	// heard is closed once first holds the members that the first answer has named.
	heard chan struct{}
	first []peerid.Peer
}

// isBrief counts a request. The first is not, nor one that stands in for it or is to settle a dispute.
func (c *confirmer) isBrief() bool {
	requests, answers := c.requests.Add(1), c.answers.Load()
	if answers > 0 {
		return c.wanted && answers < agreeingPaths
	}
	return c.wanted && (requests > 1 && requests <= agreeingPaths || c.promised.Load() > 0)
}

func (c *confirmer) hear(peers []peerid.Peer) {
	if c.answers.Add(1) == 1 {
		c.first = slices.Clone(peers)
		close(c.heard)
	}
}

// expand returns the members behind a gist, or nil if they are not the first answer's, or that is late.
func (c *confirmer) expand(ctx context.Context, gist Gist, late time.Time) []peerid.Peer {
	async.Signal(c.heard).Wait(ctx, time.Until(late))
	if async.Ready(c.heard) && len(c.first) > 0 && gistOf(c.first) == gist {
		return slices.Clone(c.first)
	}
	return nil
}

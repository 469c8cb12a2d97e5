package overlay

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// Gist is a hash of a route's members. A lookup's other contacts only have to confirm the first one's, if it has
// time to ask again when they do not. It is too long for a liar to find other peers that fit.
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
	// Of a lookup's first requests, so many are in full. The others are brief, up to paths.
	inFull, paths     int32
	requests, answers atomic.Int32
	// promised counts the gists that have come and are not routes yet.
	promised atomic.Int32
	// heard is closed once first holds the members that the first answer has named.
	heard chan struct{}
	first []peerid.Peer
}

// confirmerFor gives a search two answers in full, since it asks the holders on the first and one may be silent.
func confirmerFor(opts RouteOptions, paths int) *confirmer {
	c := &confirmer{heard: make(chan struct{})}
	switch {
	case opts.Abridged:
		c.inFull, c.paths = 2, int32(paths)
	case opts.Sparing && opts.Class == transport.Publish:
		c.inFull, c.paths = 1, agreeingPaths
	}
	return c
}

// isBrief counts a request. The first are not, nor one that stands in for them or is to settle a dispute.
func (c *confirmer) isBrief() bool {
	requests, answers := c.requests.Add(1), c.answers.Load()
	if answers > 0 {
		return answers < min(c.paths, agreeingPaths)
	}
	return requests > c.inFull && requests <= c.paths || c.promised.Load() > 0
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

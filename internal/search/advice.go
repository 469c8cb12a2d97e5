package search

import (
	"context"
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// Readers and the relay package must agree on what this file defines.

const (
	// Tick is how often a tree refreshes, from the roots outwards, so that the ages of its pages do not add up.
	Tick = 1100 * time.Millisecond
	// PagesKept lets a reader's second page come from the same one of a relay's as its first.
	PagesKept = 3
	// UsualPage is a page of the usual size with its slack.
	UsualPage = api.DefaultLimit + PageSlack
	// UsualDepth is what a relay keeps for such readers.
	UsualDepth = 2 * UsualPage
	// ReadersFrom is the part of a tree's reach beyond which readers keep, so that the relays within only feed others.
	ReadersFrom = 1.0 / 3
	// MaxReach keeps the tree off the replicas in a small network.
	MaxReach = 0.75
	// SwampedAbove is the lookups a second of a term at which its other readers take its outline in place of its home.
	SwampedAbove = 100
	// RelaysAdvised is the number of relays that a contact names.
	RelaysAdvised = 4
	adviceBytes   = 40*RelaysAdvised + 30
	// Paths is the number of contacts that a search asks.
	Paths = 4
)

// IsLong reports whether relays serve a read from their tree of long pages.
// Only a member's own read asks for extra references. The usual tree may hold no more than one page for it.
func IsLong(read *wire.Read) bool {
	return read.Limit+read.Extra > UsualDepth || read.Extra > 0 && read.Limit > UsualPage
}

// routeFor looks up a term's home for a first page, so that contacts can count it and advise relays.
func (r *Reader) routeFor(ctx context.Context, home shard.Shard, filter shard.Filter) <-chan overlay.Route {
	errand := wire.EncodeNote(wire.Errand{Query: wire.QueryOf(home, filter)})
	return r.Overlay.Route(ctx, home.Home, overlay.RouteOptions{Class: transport.Search, Note: errand, NoteBytes: adviceBytes})
}

// Before returns the arc that lies between two shares of the ring before a position.
func Before(at ring.Position, near, far float64) ring.Arc {
	back := func(share float64) ring.Position { return at - 2*ring.Position(share*math.MaxInt64) }
	return ring.Arc{From: back(far) - 2, To: back(near) - 1}
}

// ReadersArc is where the relays lie that serve readers.
func ReadersArc(home ring.Position, reach float64) ring.Arc {
	return Before(home, ReadersFrom*reach, reach)
}

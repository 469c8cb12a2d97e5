// Package hot is what the readers and the relays of a hot term must agree on: the shape of a tree of relays, a term's
// outline, and how old either's answers may be.
package hot

import (
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// Tick is how often a tree refreshes, from the roots outwards, so that the ages of its pages do not add up.
	Tick = 1100 * time.Millisecond
	// PagesKept lets a reader's second page come from the same one of a relay's as its first.
	PagesKept = 3
	// PageSlack is how many more results are asked for than are needed.
	PageSlack = 2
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
	// AdviceBytes is the room that a lookup leaves for advice.
	AdviceBytes = 40*RelaysAdvised + 10*RumoursTold + 30
	// Paths is the number of contacts that a search asks.
	Paths = 5
)

// IsLong reports whether relays serve a read from their tree of long pages.
// Only a member's own read asks for extra references. The usual tree may hold no more than one page for it.
func IsLong(read *wire.Read) bool {
	return read.Limit+read.Extra > UsualDepth || read.Extra > 0 && read.Limit > UsualPage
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

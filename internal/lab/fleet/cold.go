package fleet

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

const (
	// fellows is how many places away, either way, a peer still shares ranges with another.
	fellows = 8
	// oneOperation is the gap within which calls belong to the same search or publish.
	oneOperation = time.Second
	// dropAfter is when a session that will not be used again gives up its memory. Its last call has then ended.
	dropAfter = 5 * time.Second
)

// coldRule lets a peer of a small network keep only the sessions that it would
// have at full size: with its fellow replicas, within one operation, and with
// the few peers that it would meet again by chance. Routing contacts are treated
// as strangers too, which is harsher than full size.
type coldRule struct {
	self   peerid.ID
	rules  network.Rules
	place  ring.Position
	reach  ring.Position
	chance float64

	met     map[peerid.ID]time.Time
	pruneAt time.Time
}

func newColdRule(self peerid.ID, rules network.Rules, peers int, natShare float64, behindNAT bool) *coldRule {
	c := &coldRule{
		self: self, rules: rules, place: rules.Position(peerid.Peer{ID: self}),
		chance: float64(peers) / scenario.FullSize, met: map[peerid.ID]time.Time{},
	}
	if !behindNAT {
		c.reach = ring.Position(min(0.5, fellows/(float64(peers)*(1-natShare))) * math.MaxUint64)
	}
	return c
}

func (c *coldRule) meet(id peerid.ID, forget func(peerid.ID)) {
	pair := binary.BigEndian.Uint64(id[:]) ^ binary.BigEndian.Uint64(c.self[:])
	place := c.rules.Position(peerid.Peer{ID: id})
	if min(place-c.place, c.place-place) <= c.reach || float64(pair)/math.MaxUint64 < c.chance {
		return
	}
	now := time.Now()
	if now.Sub(c.met[id]) > oneOperation {
		forget(id)
	}
	if c.met[id] = now; now.Before(c.pruneAt) {
		return
	}
	c.pruneAt = now.Add(dropAfter)
	for other, at := range c.met {
		if now.Sub(at) > dropAfter {
			delete(c.met, other)
			forget(other)
		}
	}
}

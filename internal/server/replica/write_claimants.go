package replica

import (
	"maps"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
)

const (
	// raceTime is how long after one claim another may still be racing it to the other replicas.
	raceTime     = time.Second
	maxClaimants = 256
	// maxActive is well over the authors whose claims one gate sees in two periods.
	maxActive = 1 << 14
)

// claimants remembers each author's latest claim for a moment. The zero value is ready.
type claimants struct {
	mu      sync.Mutex
	latest  map[posting.Key]claimed
	periods *lru.Cache[posting.Key, uint64]
}

// active has the last period in which each author claimed a slot with a key or a current permit.
func (c *claimants) active() *lru.Cache[posting.Key, uint64] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.periods == nil {
		c.periods, _ = lru.New[posting.Key, uint64](maxActive) // fails only for a size below 1
	}
	return c.periods
}

type claimed struct {
	id posting.ID
	by peerid.ID
	at time.Time
}

// alone notes a claim, and reports whether no other device has lately made one. A device does not race itself.
func (c *claimants) alone(claim *posting.Record, by peerid.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.latest == nil {
		c.latest = map[posting.Key]claimed{}
	}
	maps.DeleteFunc(c.latest, func(_ posting.Key, old claimed) bool { return time.Since(old.at) > raceTime })
	before, raced := c.latest[claim.Author]
	if !raced && len(c.latest) == maxClaimants {
		return false
	}
	c.latest[claim.Author] = claimed{claim.ID, by, time.Now()}
	return !raced || before.id == claim.ID || before.by == by
}

package replica

import (
	"maps"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

const (
	// raceTime is how long after one claim another may still be racing it to the other replicas.
	raceTime     = time.Second
	maxClaimants = 256
)

// claimants remembers each author's latest claim for a moment. The zero value is ready.
type claimants struct {
	mu     sync.Mutex
	latest map[posting.Key]claimed
}

type claimed struct {
	id posting.ID
	at time.Time
}

// alone notes a claim, and reports whether it is the only one of its author that has come lately.
func (c *claimants) alone(claim *posting.Record) bool {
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
	c.latest[claim.Author] = claimed{claim.ID, time.Now()}
	return !raced || before.id == claim.ID
}

package replica

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/ring"
)

const (
	// shardShare is the part of the upload budget that one shard's readers get once it is scarce.
	// The rest is for its relays and writers, without whom the crowd would only grow, and for other shards.
	shardShare  = 0.25
	scarceBelow = 0.6
	shareBurst  = 32 << 10
	maxShares   = 32
)

// shares meters the pages that the busiest shards have sent to readers.
type shares struct {
	mu     sync.Mutex
	shards *simplelru.LRU[ring.Position, *rate.Limiter]
}

// mayServe reports whether a shard may send a reader this many bytes of records.
func (r *Replica) mayServe(at ring.Position, bytes int) bool {
	if bytes == 0 || r.Endpoint.Headroom() >= scarceBelow {
		return true
	}
	r.shares.mu.Lock()
	defer r.shares.mu.Unlock()
	if r.shares.shards == nil {
		r.shares.shards, _ = simplelru.NewLRU[ring.Position, *rate.Limiter](maxShares, nil) // fails only for a size below 1
	}
	share, ok := r.shares.shards.Get(at)
	if !ok {
		share = rate.NewLimiter(rate.Limit(float64(r.Endpoint.Budget())/8*shardShare), shareBurst)
		r.shares.shards.Add(at, share)
	}
	return share.AllowN(time.Now(), min(bytes, shareBurst))
}

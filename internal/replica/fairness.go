package replica

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// shardShare is the part of the upload budget that one shard's readers get once it is scarce.
	// The rest is for its relays and writers, without whom the crowd would only grow, and for other shards.
	shardShare  = 0.5
	scarceBelow = 0.6
	// Below direBelow the share is halved. Below spentBelow references are metered too, since a crowd can use up the budget with those alone.
	direBelow  = 0.35
	spentBelow = 0.08
	shareBurst = 32 << 10
	regulars   = 4
	maxShares  = 32
)

// shares meters the pages that the busiest shards have sent to readers.
type shares struct {
	mu     sync.Mutex
	shards *simplelru.LRU[ring.Position, *share]
}

type share struct {
	*rate.Limiter
	// readers are the last to be served. One that was refused asks again at once, and is no regular for that.
	readers []netip.AddrPort
}

// mayServe reports whether a shard may send a reader a page. Only a crowd is
// metered. A reader who comes again and again has the transport's share, and must not use up the crowd's.
func (r *Replica) mayServe(at ring.Position, reader netip.AddrPort, page *wire.Page) bool {
	headroom := r.Endpoint.Headroom()
	if headroom >= scarceBelow || len(page.Records) == 0 && headroom >= spentBelow {
		return true
	}
	bytes := len(page.Refs) * len(wire.Ref{})
	for _, record := range page.Records {
		bytes += len(record)
	}
	if headroom < direBelow {
		bytes *= 2
	}
	r.shares.mu.Lock()
	defer r.shares.mu.Unlock()
	if r.shares.shards == nil {
		r.shares.shards, _ = simplelru.NewLRU[ring.Position, *share](maxShares, nil) // fails only for a size below 1
	}
	s, ok := r.shares.shards.Get(at)
	if !ok {
		s = &share{Limiter: rate.NewLimiter(rate.Limit(float64(r.Endpoint.Budget())/8*shardShare), shareBurst)}
		r.shares.shards.Add(at, s)
	}
	if slices.Contains(s.readers, reader) {
		return true
	}
	if !s.AllowN(time.Now(), min(bytes, shareBurst)) {
		return false
	}
	s.readers = append(s.readers[max(len(s.readers)-regulars+1, 0):], reader)
	return true
}

package publish

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/transport"
)

const (
	// reserve is the share of the upload budget that publishing leaves for others, beyond its assuredShare.
	reserve      = 0.35
	assuredShare = 0.2
	// paceBurst lets a usual post go at once.
	paceBurst = 110_000
	// thriftFor is how long after a replica was too busy the network counts as overloaded.
	thriftFor = 20 * time.Second
)

// pacer decides when a round of writes may begin, and whether it should spend bytes to save time.
type pacer struct {
	endpoint *transport.Endpoint
	// most spreads out the writes of a post with many terms, which would all find the budget unspent.
	// least lets a member post even while strangers keep the peer busy.
	most, least *rate.Limiter
	// overloadedUntil is a Unix time in nanoseconds.
	overloadedUntil atomic.Int64
}

func newPacer(e *transport.Endpoint) *pacer {
	share := func(share float64) *rate.Limiter {
		if e.Budget() < 0 {
			return rate.NewLimiter(rate.Inf, paceBurst)
		}
		return rate.NewLimiter(rate.Limit(float64(e.Budget())/8*share), paceBurst)
	}
	return &pacer{endpoint: e, most: share(1 - reserve), least: share(assuredShare)}
}

// await returns when bytes may be sent, and false if ctx ends first.
func (p *pacer) await(ctx context.Context, bytes int) bool {
	if p.most.WaitN(ctx, bytes) != nil {
		return false
	}
	for !p.least.AllowN(time.Now(), bytes) && p.endpoint.Headroom() < reserve {
		if !quorum.Sleep(ctx, 100*time.Millisecond) {
			return false
		}
	}
	return true
}

// affords reports whether bytes can go at once, into a network that has not lately been too busy.
func (p *pacer) affords(bytes int) bool {
	return time.Now().UnixNano() > p.overloadedUntil.Load() && p.endpoint.Headroom() > 1-reserve &&
		(p.most.Limit() == rate.Inf || p.most.Tokens() >= float64(bytes))
}

func (p *pacer) noteBusy() { p.overloadedUntil.Store(time.Now().Add(thriftFor).UnixNano()) }

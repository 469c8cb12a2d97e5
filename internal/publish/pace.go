package publish

import (
	"context"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/transport"
)

const (
	// reserve is the share of the upload budget that publishing leaves for others, beyond its assuredShare.
	reserve      = 0.35
	assuredShare = 0.2
	// unflagged is the headroom that it leaves, just above where a peer calls itself strained. Otherwise
	// every writer with a backlog would make the others yield.
	unflagged = 0.48
	// paceBurst lets a usual post go at once.
	paceBurst = 110_000

	// A write can wait and a search cannot. From a strain of yieldAbove, a peer's rounds a second halve with each
	// further yieldStep, from yieldRounds down to leastRounds. The last is over a usual member's rate,
	// and usualRounds go at once, so peers that feign strain slow only heavy writers.
	yieldAbove, yieldStep                 = 0.2, 0.03
	yieldRounds, leastRounds, usualRounds = 16, 0.3, 32
)

// pacer decides when a round of writes may begin, and whether it should spend bytes to save time.
type pacer struct {
	endpoint *transport.Endpoint
	// most spreads out the writes of a post with many terms, which would all find the budget unspent.
	// least lets a member post even while strangers keep the peer busy.
	most, least *rate.Limiter
	yielding    *rate.Limiter
	// Only the first in line waits for those, so that nothing is spent on a round that gives up further back.
	line *line
}

func newPacer(e *transport.Endpoint) *pacer {
	share := func(share float64) *rate.Limiter {
		if e.Budget() < 0 {
			return rate.NewLimiter(rate.Inf, paceBurst)
		}
		return rate.NewLimiter(rate.Limit(float64(e.Budget())/8*share), paceBurst)
	}
	return &pacer{endpoint: e, most: share(1 - reserve), least: share(assuredShare), yielding: rate.NewLimiter(yieldRounds, usualRounds), line: newLine(1)}
}

// awaitTurn is await for a round that yields to strain, and to rounds that have waited longer.
func (p *pacer) awaitTurn(ctx context.Context, since time.Time, bytes int) bool {
	if !p.line.enter(ctx, since) {
		return false
	}
	defer p.line.leave()
	return yield(ctx, p.yielding, p.endpoint.Strain) && p.await(ctx, bytes)
}

// await returns when bytes may be sent, and false if ctx ends first.
func (p *pacer) await(ctx context.Context, bytes int) bool {
	if p.most.WaitN(ctx, bytes) != nil {
		return false
	}
	for !p.least.AllowN(time.Now(), bytes) && p.endpoint.Headroom() < unflagged {
		// A round sends a while after it has seen the headroom, so a burst of them would all see the same.
		p.most.AllowN(time.Now(), max(int(p.most.Tokens()), 0))
		if !quorum.Sleep(ctx, 100*time.Millisecond) {
			return false
		}
	}
	return true
}

// charge counts bytes that could not wait against the share that is assured. It runs up no debt, which could hold writes back for long.
func (p *pacer) charge(bytes int) { p.least.AllowN(time.Now(), min(bytes, int(p.least.Tokens()))) }

// refund takes back bytes that were paid for and not sent.
func (p *pacer) refund(bytes int) { p.most.ReserveN(time.Now(), -bytes) }

// timeFor is how long bytes take once the burst is spent.
func (p *pacer) timeFor(bytes int) time.Duration {
	return time.Duration(float64(bytes) / float64(p.most.Limit()) * float64(time.Second))
}

// yield holds a round back while the network is short of upload.
func yield(ctx context.Context, rounds *rate.Limiter, strain func() float64) bool {
	for {
		excess := (strain() - yieldAbove) / yieldStep
		if excess <= 0 {
			return true
		}
		rounds.SetLimit(rate.Limit(max(yieldRounds*math.Exp2(-excess), leastRounds)))
		if rounds.Allow() {
			return true
		}
		if !quorum.Sleep(ctx, 250*time.Millisecond) {
			return false
		}
	}
}

// affords reports whether bytes can go at once, into a network that is not strained.
func (p *pacer) affords(bytes int) bool {
	return !p.endpoint.Strained() && p.endpoint.Headroom() > 1-reserve &&
		(p.most.Limit() == rate.Inf || p.most.Tokens() >= float64(bytes))
}

package publish

import (
	"context"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/net/upload"
)

// A write can wait and a search cannot. From a strain of yieldAbove, a peer's rounds a second halve with each further
// halvingStrain, from yieldRounds down to leastRounds. The last is over a usual member's rate, and
// usualRounds go at once, so peers that feign strain slow only heavy writers.
const (
	yieldAbove, halvingStrain             = 0.2, 0.03
	yieldRounds, leastRounds, usualRounds = 16, 0.3, 32
)

// yield holds a round back while the network is short of upload, and reports false if ctx ends first.
func yield(ctx context.Context, rounds *rate.Limiter, strain func() float64) bool {
	excess := (strain() - yieldAbove) / halvingStrain
	if excess <= 0 {
		return true
	}
	rounds.SetLimit(rate.Limit(max(yieldRounds*math.Exp2(-excess), leastRounds)))
	return rounds.Wait(ctx) == nil
}

// mustYield reports whether some rounds could not all begin at once.
func (p *Publisher) mustYield(rounds int) bool {
	return p.Endpoint.Strain() > yieldAbove && p.yielding.Tokens() < float64(rounds)
}

// pay waits until a turn that has been called may send some bytes, and reports false if ctx ends first.
func (p *Publisher) pay(ctx context.Context, t *turn, bytes int) bool {
	defer p.queue.paid(t)
	return (t.class == news || yield(ctx, p.yielding, p.Endpoint.Strain)) && p.Endpoint.AwaitPosting(ctx, bytes)
}

// awaitTurn returns when some bytes may be sent outside a round, after those that have waited longer.
func (p *Publisher) awaitTurn(ctx context.Context, since time.Time, bytes int) bool {
	t := &turn{class: duties, since: since}
	if !p.queue.await(ctx, t) {
		return false
	}
	defer p.queue.end(t, ending{})
	return p.pay(ctx, t, bytes)
}

func (p *Publisher) hasSpareUpload() bool { return !p.Endpoint.Pressed(upload.Posting) }

// timeFor is how long bytes take at the whole budget.
func (p *Publisher) timeFor(bytes int) time.Duration {
	return max(time.Duration(bytes)*8*time.Second/time.Duration(p.Endpoint.Speed()), 0)
}

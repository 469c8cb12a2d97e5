package publish

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/net/congestion"
	"github.com/murmur-search/murmur/internal/net/upload"
)

// paceCheck is how soon a round that waits for the pace asks again, since the pace may have risen.
const paceCheck = 250 * time.Millisecond

// work is what a class's rounds count as.
func (c class) work() congestion.Work {
	if c == duties {
		return congestion.Redundant
	}
	return congestion.Needed
}

// paceWait is how long congestion holds back the next round of a class.
func (p *Publisher) paceWait(c class) time.Duration {
	if c == news {
		return 0
	}
	return min(p.Endpoint.PaceWait(c.work(), 1), paceCheck)
}

// mustYield reports whether congestion would keep some rounds waiting.
func (p *Publisher) mustYield(rounds int) bool {
	return p.Endpoint.PaceWait(congestion.Needed, rounds) > paceCheck
}

// isBehind reports whether a new post would wait for the pace. Its admission then waits too, so that older posts
// are finished first and it does not lapse unused. A post that is over this device's count must ask at once.
func (j *job) isBehind() bool {
	return j.unheardOf && !j.retrying && !j.overCount && j.mustYield(len(j.terms()))
}

// pay waits until a turn that has been called may send some bytes, and reports false if ctx ends first.
func (p *Publisher) pay(ctx context.Context, t *turn, bytes int) bool {
	defer p.queue.paid(t)
	if t.class != news && ctx.Err() == nil {
		p.Endpoint.SpendPace(t.class.work())
	}
	return p.Endpoint.AwaitPosting(ctx, bytes)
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

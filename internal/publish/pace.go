package publish

import (
	"context"
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/transport"
)

// halvingStrain is the further strain that halves the rounds which a writer runs at once.
const halvingStrain = 0.04

// roundsAt returns the rounds that may run at once. Replicas and contacts flag their answers before they must
// turn writers away, so writers who slow down then waste nothing. One round always runs, and keeps the strain known.
func roundsAt(strain float64) int {
	return max(int(maxRounds*math.Exp2(-max(strain-transport.StrainedAbove, 0)/halvingStrain)), 1)
}

func (p *Publisher) yieldingLine(most int) *line {
	return newLine(func() int { return min(most, roundsAt(p.Endpoint.Strain(transport.Publish))) })
}

// awaitTurn returns when a round of some bytes may begin, after those that have waited longer. Only the first
// in line asks for upload, so that none is promised to a round that gives up further back.
func (p *Publisher) awaitTurn(ctx context.Context, since time.Time, bytes int) bool {
	if !p.paying.enter(ctx, since) {
		return false
	}
	defer p.paying.leave()
	return p.Endpoint.AwaitPosting(ctx, bytes)
}

// timeFor is how long bytes take at the whole budget.
func (p *Publisher) timeFor(bytes int) time.Duration {
	return max(time.Duration(bytes)*8*time.Second/time.Duration(p.Endpoint.Budget()), 0)
}

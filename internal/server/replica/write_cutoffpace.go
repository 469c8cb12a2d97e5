package replica

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
	"github.com/murmur-search/murmur/internal/server/summons"
)

// Cutoffs take no slot, so that an author's posts never hold up a purge. They have a pace of their own instead,
// and a purge's has another than notes.
type cutoffKind struct {
	author  posting.Key
	ofPurge bool
}

func newCutoffPaces() *lru.Cache[cutoffKind, *rate.Limiter] {
	paces, _ := lru.New[cutoffKind, *rate.Limiter](1024) // fails only for a size below 1
	return paces
}

func (g *gate) ruleOnCutoff(ctx context.Context, cutoff *posting.Record, period uint64) (wire.Ruling, error) {
	if !g.maySignCutoff(ctx, cutoff) {
		return wire.Ruling{}, transport.ErrBusy
	}
	return wire.Ruling{Verdict: wire.Recalled, Signature: g.sign(freeIn(period), cutoff)}, nil
}

// maySignCutoff charges only for a new one, since anyone can repeat the author's others.
func (g *gate) maySignCutoff(ctx context.Context, cutoff *posting.Record) bool {
	if held, _ := g.authorsVersion(ctx, cutoff, shard.Recalls); held != nil || summons.Summoned(ctx) {
		return true
	}
	rules := g.r.Rules
	perSecond := max(float64(rules.Rate)/rules.Period.Seconds(), network.DefaultRate/network.DefaultPeriod.Seconds())
	pace := rate.NewLimiter(rate.Limit(perSecond), max(rules.Rate, network.DefaultRate))
	if known, ok, _ := g.cutoffPaces.PeekOrAdd(cutoffKind{cutoff.Author, !cutoff.ID.IsNote()}, pace); ok {
		pace = known
	}
	return pace.Allow()
}

package replica

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
	"github.com/murmur-search/murmur/internal/server/summons"
)

// A renamed profile is written under its old names, so a profile fits any shard of people, and anybody can choose
// such a shard in any range. What one replica stores, its fellows must copy before they have leases.

// newStrayPace lets the replicas of a range together take as many as a home takes posts.
func newStrayPace() *rate.Limiter {
	limits := shard.LimitsOf(false)
	return rate.NewLimiter(rate.Limit(limits.HomeRate/ring.Replicas), int(limits.Surge))
}

// isStray reports whether an entry is a profile that neither names its shard nor replaces a version there.
// An honest one is rare: a quorum holds any version that was saved.
func (r *Replica) isStray(e *shard.Entry) bool {
	return e.Record.Kind == posting.Profile && !e.IsAtOwnTerm() && !r.holds(e.Key())
}

// checkPaced is checkAdmission for a writer's entry. It charges only for a stray that is admitted, and looks up
// no signers for one that has to wait.
func (g *gate) checkPaced(ctx context.Context, e shard.Entry, pass *wire.Pass) error {
	paced := g.r.isStray(&e) && !summons.Summoned(ctx)
	if paced && g.strayPace.Tokens() < 1 {
		return transport.ErrBusy
	}
	err := g.checkAdmission(ctx, e, pass)
	if err == nil && paced && !g.strayPace.Allow() {
		return transport.ErrBusy
	}
	return err
}

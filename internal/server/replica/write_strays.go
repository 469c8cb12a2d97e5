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

// paceOf returns what bounds an entry, if it is a profile that replaces no version in its shard.
//
// A stray does not name that shard, and an honest one is rare: a quorum holds any version that was saved. Of the
// others, a peer that is short of upload takes as many as a home takes posts, since no lanes spread them.
func (g *gate) paceOf(e *shard.Entry) *rate.Limiter {
	switch endpoint := g.r.Endpoint; {
	case e.Record.Kind != posting.Profile || g.r.holds(e.Key()):
	case !e.IsAtOwnTerm():
		return g.strayPace
	case endpoint.ShortOfUpload():
		ofUsual := float64(endpoint.Budget()) / transport.DefaultUploadBitsPerSecond
		g.profilePace.SetLimit(rate.Limit(shard.LimitsOf(false).HomeRate * ofUsual))
		return g.profilePace
	}
	return nil
}

// checkPaced is checkAdmission for a writer's entry. It charges only for one that is admitted, and looks up
// no signers for one that has to wait.
func (g *gate) checkPaced(ctx context.Context, e shard.Entry, pass *wire.Pass) error {
	pace := g.paceOf(&e)
	paced := pace != nil && !summons.Summoned(ctx)
	if paced && pace.Tokens() < 1 {
		return transport.ErrBusy
	}
	err := g.checkAdmission(ctx, e, pass)
	if err == nil && paced && !pace.Allow() {
		return transport.ErrBusy
	}
	return err
}

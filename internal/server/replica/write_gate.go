package replica

import (
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// gate rules on authors' claims and versions, and checks the passes that other gates have signed.
type gate struct {
	r           *Replica
	claimants   claimants
	checks      checks
	admitted    *lru.Cache[wire.Ref, admittedPost]
	loans       *loans
	cutoffPaces *lru.Cache[cutoffKind, *rate.Limiter]
	strayPace   *rate.Limiter
	profilePace *rate.Limiter
}

func newGate(r *Replica) *gate {
	return &gate{
		r: r, admitted: newAdmitted(), loans: newLoans(), cutoffPaces: newCutoffPaces(), strayPace: newStrayPace(),
		profilePace: newStrayPace(), checks: newChecks(),
	}
}

func (g *gate) start() {
	wire.AdmitMethod.Handle(g.r.Endpoint, g.serveAdmit)
	g.serveShows()
	wire.LendMethod.Handle(g.r.Endpoint, g.serveLend)
	wire.UnsettledMethod.Handle(g.r.Endpoint, g.serveUnsettled)
	wire.SeekMethod.Handle(g.r.Endpoint, g.serveSeek)
	wire.CarryMethod.Handle(g.r.Endpoint, g.serveCarry)
}

// expireClaims drops claims as their period ends. All peers do so at the same moment, since a lapsed
// claim that one still holds is a difference that every comparison has to find again.
func (g *gate) expireClaims() {
	var live []ring.Position
	for {
		lapsing := g.r.Clock.Now().Add(-wire.AdmissionGrace)
		left := wire.PeriodEnd(wire.PeriodAt(lapsing, g.r.Rules.Period), g.r.Rules.Period).Sub(lapsing)
		if !async.Sleep(g.r.ctx, max(left, time.Second)) {
			return
		}
		live = append(live[:min(len(live), maxChangesKept)], g.r.changes.takeClaims()...)
		slices.Sort(live)
		var lapsed []reconcile.Item
		err := g.r.Store.View(func(tx store.Reader) error {
			live = slices.DeleteFunc(slices.Compact(live), func(at ring.Position) bool {
				over := true
				ascend(tx, at, posting.ID{}, shard.Top(), func(id posting.ID, v shard.Value) bool {
					if over = v.Shard(at).Content() != shard.Claims; over {
						return false
					}
					if over = g.periodOver(id.Order()); over {
						lapsed = append(lapsed, reconcile.Item{Key: shard.KeyAt(at, id), Sum: v.Sum()})
					}
					return over && len(lapsed) < dropBatch
				})
				return over
			})
			return nil
		})
		if err == nil && len(lapsed) > 0 {
			_ = g.r.drop(lapsed) // the next sweep makes up for a failure
		}
	}
}

package replica

import (
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// ration returns how many of an author's slots in a period this replica may grant. After a loss that is none, since
// whoever served before it may have granted them all. A hostile quorum knew no rate anyway.
func (g *gate) ration(author posting.Key, period uint64, role Role) uint32 {
	s := g.r.table.Load().at(shard.Author(author, shard.Claims).Home)
	if s == nil {
		return 0
	}
	began := wire.PeriodEnd(period, g.r.Rules.Period).Add(-g.r.Rules.Period)
	resumed := !role.Copy.IsWholeFrom(began) && wire.PeriodAt(s.resumed, g.r.Rules.Period) >= period
	if resumed && !g.r.anyBanned(s.Owed, ring.Quorum) {
		return 0
	}
	return uint32(g.r.Rules.Rate)
}

// rationFor is ration for a verified claim. A lapsed permit gets no slot while its author writes by other means.
// Otherwise it gets half, so that its pending writes are still saved and the author's first posts find room.
func (g *gate) rationFor(claim *posting.Record, role Role) uint32 {
	period := claim.ID.Slot().Period
	ration := g.ration(claim.Author, period, role)
	if !claim.HasLapsedPermit(g.r.Clock.Now()) {
		g.claimants.active().Add(claim.Author, period)
		return ration
	}
	if last, ok := g.claimants.active().Peek(claim.Author); ok && last+1 >= period {
		return 0
	}
	return ration - ration/2
}

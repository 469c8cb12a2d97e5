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
	resumed := role.Partial && wire.PeriodAt(s.resumed, g.r.Rules.Period) >= period
	if resumed && !g.r.anyBanned(s.Owed, ring.Quorum) {
		return 0
	}
	return uint32(g.r.Rules.Rate)
}

// rationFor is ration for a claim. A lapsed permit keeps half of the slots, so that its pending writes
// are still saved, and whoever has it can no longer keep the author's posts out.
func (g *gate) rationFor(claim *posting.Record, role Role) uint32 {
	ration := g.ration(claim.Author, claim.ID.Slot().Period, role)
	if claim.HasLapsedPermit(g.r.Clock.Now()) {
		return ration - ration/2
	}
	return ration
}

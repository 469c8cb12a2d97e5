package replica

import (
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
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

package replica

import (
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// ration returns how many of an author's slots in a period this replica may grant, so that the rate
// holds over all sides of a cut together.
func (r *Replica) ration(author posting.Key, period uint64, role Role) uint32 {
	within := func(t time.Time) bool { return wire.PeriodAt(t, r.Rules.Period) >= period }
	s := r.table.Load().at(shard.Author(author, shard.Claims).Home)
	switch split := r.Overlay.Standing().SplitAt; {
	case s == nil || role.Partial && within(s.resumed):
		return 0 // whoever served before it may have granted them all
	case split != 0 && within(time.Unix(split, 0)):
		return uint32(r.Rules.Rate / 2) // at most two sides go on
	default:
		return uint32(r.Rules.Rate)
	}
}

package replica

import (
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/standing"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

// ration returns how many of an author's slots in a period this replica may grant, so that the rate
// holds over all sides of a cut together.
func (g *gate) ration(author posting.Key, period uint64, role Role) uint32 {
	within := func(t time.Time) bool { return wire.PeriodAt(t, g.r.Rules.Period) >= period }
	rivalAt := g.r.Overlay.Standing().RivalAt
	rivalled := func(by standing.Rival) bool { return rivalAt[by] != 0 && within(time.Unix(rivalAt[by], 0)) }
	switch s, rate := g.r.table.Load().at(shard.Author(author, shard.Claims).Home), uint32(g.r.Rules.Rate); {
	case s == nil || role.Partial && within(s.resumed) && !g.r.anyBanned(s.Owed, ring.Quorum):
		return 0 // whoever served before it may have granted them all, and a hostile quorum knew no rate anyway
	case !role.Partial && (rivalled(standing.EqualRival) || rivalled(standing.SmallerRival)):
		return rate - min(g.doubled(author, period), rate/2) // the sides have merged their claims
	case rivalled(standing.EqualRival):
		return rate / 2 // at most two sides go on
	case rivalled(standing.SmallerRival):
		return rate - rate/2
	default:
		return rate
	}
}

// doubled counts an author's claims in a period that are on the same slot as another.
func (g *gate) doubled(author posting.Key, period uint64) (n uint32) {
	var last posting.Slot
	_ = g.r.Store.View(func(tx store.Reader) error { // a store that has failed takes no claim either
		ascend(tx, shard.Author(author, shard.Claims).Home, posting.FirstAt(period), posting.LastAt(period), func(id posting.ID, _ shard.Value) bool {
			if id.Slot() == last {
				n++
			}
			last = id.Slot()
			return true
		})
		return nil
	})
	return n
}

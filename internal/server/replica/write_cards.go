package replica

import (
	"math"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// An author's replicas publish the author's card when the first post arrives, so a post costs no more for it.

// oweCard takes on that duty if e, which is about to be stored, is the first entry of its author's shard.
func (r *Replica) oweCard(w store.Writer, e *shard.Entry) (owed bool, err error) {
	if e.Record == nil || e.Shard != shard.Author(e.Record.Author, shard.Posts) {
		return false, nil
	}
	first := true
	ascend(w, e.Shard.Home, posting.ID{}, posting.LastAt(math.MaxUint64), func(posting.ID, shard.Value) bool {
		first = false
		return false
	})
	s := r.table.Load().at(e.Shard.Home)
	// A newcomer to a migration may copy a post that has no card yet before it is a replica, and is later asked as one.
	if !first || s == nil || !s.Named.Replicas().Has(r.self) && !r.inheritsCards(e.Shard.Home) {
		return false, nil
	}
	return true, r.Courier.OweCard(w, e.Record.Card(), max(s.Named.Replicas().Rank(r.self), 0))
}

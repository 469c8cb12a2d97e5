package search

import (
	"context"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
)

// A post that was deleted before a release gave it a term has no tombstone under that term, so no honest holder
// can contradict a liar who has kept it. Only its author's shard can.

// checkLateTerm looks there for the tombstones of such results as only liars may have listed.
// It returns those that stay in dispute.
func (s *scan) checkLateTerm(ctx context.Context, c coverage) (disputed []*posting.Record) {
	if s.proofs {
		return nil
	}
	due := posting.OrderAt(s.Verifier.Now().Add(-hot.NotYetDue))
	suspects := slices.DeleteFunc(s.pool.results(c.lowestShown(s.pool)), func(r *posting.Record) bool {
		return r.ID.Order() > due || slices.Contains(c.confirmed, r) || !shard.IsLateTermOf(r, s.home.Home)
	})
	var looks sync.WaitGroup
	found, sure := make([]*posting.Record, len(suspects)), make([]bool, len(suspects))
	for i, r := range suspects {
		looks.Go(func() { found[i], sure[i] = s.Find(ctx, shard.From(r.Author, shard.Posts).Shard, r.ID) })
	}
	looks.Wait()
	for i, r := range suspects {
		if found[i] != nil && found[i].Supersedes(r) {
			s.pool.add(found[i])
		} else if !sure[i] && c.progressed && !c.doubtful { // a flagged answer can do without
			disputed = append(disputed, r)
		}
	}
	return disputed
}

package replica

import (
	"context"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

const surveysAtOnce = 16

// childCount asks other shards how many records they hold.
type childCount struct {
	ctx    context.Context
	client *quorum.Client
	turns  *semaphore.Weighted
}

func (k *handoverKeeper) newChildCount() childCount {
	return childCount{k.r.ctx, k.r.Client, semaphore.NewWeighted(surveysAtOnce)}
}

// in returns a number of records that some shards hold, and whether each of them has been heard.
func (c childCount) in(shards []shard.Shard) (records int, known bool) {
	counts, heard := make([]int, len(shards)), make([]bool, len(shards))
	var counting sync.WaitGroup
	for i, s := range shards {
		counting.Go(func() { counts[i], heard[i] = c.inOne(s) })
	}
	counting.Wait()
	for _, n := range counts {
		records += n
	}
	return records, !slices.Contains(heard, false)
}

// inOne also looks into the shard's ties, which can take all of its records. Most of its replicas may have lost that hand-over too.
func (c childCount) inOne(s shard.Shard) (records int, known bool) {
	pages := c.survey(s)
	if records, known = countOn(pages); records >= shard.LeastTies {
		return records, known
	}
	var ties []shard.Shard
	for _, page := range pages {
		i := slices.IndexFunc(page.Handovers, func(h shard.Handover) bool { return h.IsTie() && s.Allows(h) })
		if i >= 0 && !slices.Contains(ties, s.Child(page.Handovers[i], 0)) {
			ties = append(ties, s.Child(page.Handovers[i], 0))
		}
	}
	tied, heard := c.in(ties)
	return records + tied, known && heard
}

// survey returns a quorum or more of a shard's pages, or none. It waits for some that agree, since the first may be two liars'.
func (c childCount) survey(s shard.Shard) (heard []wire.Page) {
	if c.turns.Acquire(c.ctx, 1) != nil {
		return nil
	}
	defer c.turns.Release(1)
	c.client.Survey(c.ctx, s, 0, math.MaxUint64, controlClass, func(pages []wire.Page) bool {
		heard = pages
		records, known := countOn(pages)
		return known && quorum.Count(pages, func(p wire.Page) bool { return int(p.Scanned) == records }) >= min(len(pages), ring.Quorum)
	})
	return heard
}

// countOn returns the most records that a quorum of pages shows. That there are none is known only from a quorum that is sure.
func countOn(pages []wire.Page) (records int, known bool) {
	if len(pages) == 0 {
		return 0, false
	}
	needs := min(len(pages), ring.Quorum)
	sorted := slices.SortedFunc(slices.Values(pages), func(a, b wire.Page) int { return int(b.Scanned) - int(a.Scanned) })
	records = int(sorted[needs-1].Scanned)
	return records, records > 0 || quorum.Count(pages, func(p wire.Page) bool { return p.Scanned == 0 && !p.Partial }) >= needs
}

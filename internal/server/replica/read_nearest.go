package replica

import (
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// nearest turns a read of more people than a page holds into one of the nearest names. It returns the read
// of the stretch that it has ranked, and the farther matches there, which the page passes over. Such a
// page is always full, by its limit or its bytes, which is how a reader knows that there may be more.
func nearest(tx store.Reader, read *wire.Read, matcher *shard.Matcher, e *effort) (stretch *wire.Read, farther map[posting.ID]bool) {
	if !matcher.Ranks() || read.Limit == 0 || read.Proofs {
		return read, nil
	}
	type match struct {
		shard.Rank
		size int
	}
	var matches []match
	ranked, shadows, at := *read, 0, read.Shard.Position()
	descend(tx, at, read.Low, read.High, func(id posting.ID, value shard.Value) bool {
		record, err := posting.Parse(value.Record())
		if err != nil {
			return true // a hand-over
		}
		if rank, ok := matcher.Rank(record); ok && read.Shard.Has(at, value) {
			matches = append(matches, match{rank, len(record.Raw)})
		} else {
			shadows++
		}
		if !e.spend(matcher.RankWork(record)) || len(matches)+shadows == shard.SmallCapacity {
			ranked.Low = id
		}
		return ranked.Low == read.Low
	})
	slices.SortFunc(matches, func(a, b match) int { return a.Compare(b.Rank) })
	listed, size := 0, 0
	for ; listed < min(len(matches), int(read.Limit)) && size <= wire.MaxPageBytes; listed++ {
		size += matches[listed].size
	}
	if listed == len(matches) || size > wire.MaxPageBytes && !read.Fitting {
		return read, nil
	}
	farther = make(map[posting.ID]bool, len(matches))
	for _, m := range matches[listed:] {
		farther[m.ID] = true
	}
	ranked.Extra = 1 // so that the page does not end at its last match
	return &ranked, farther
}

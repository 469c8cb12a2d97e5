package replica

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/proto/wire"
	"github.com/murmur-search/murmur/internal/server/sieve"
)

// Sieves are made where reads have missed them. That one rule serves new posts, deletes, copied shards and the stores
// of earlier releases, and spends no room on what nobody reads.

const (
	// blockWork is about what a block takes to make. So however often its entries change,
	// making it anew costs no more than the reads did.
	blockWork   = pageWork / 4
	maxUnsieved = 16
	// blockPause follows each block, and leaves most of the processor and the disk to others.
	blockPause = 25 * time.Millisecond
)

// noteWaste follows a read. Each has a chance to get its span sieved, in proportion to what it has wasted.
func (s *scanner) noteWaste(read *wire.Read, floor posting.ID, work text.Work) {
	isSearch := read.Limit > 0 && !read.Proofs && read.Shard.Content() == shard.Posts
	if !isSearch || work == 0 || s.wasted.Add(int64(work)) < int64(blockWork) {
		return
	}
	s.wasted.Store(0)
	span := spanOf(read)
	span.Low = floor
	select {
	case s.unsieved <- span:
	default: // a later read asks again
	}
}

func (s *scanner) makeSieves(ctx context.Context) {
	for {
		select {
		case span := <-s.unsieved:
			for more := !s.store.Full(); more && async.Sleep(ctx, blockPause); {
				span, more, _ = sieve.Extend(s.store, span) // or a later read asks again
			}
		case <-ctx.Done():
			return
		}
	}
}

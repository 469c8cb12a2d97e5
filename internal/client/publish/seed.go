package publish

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// seeding spares the upload of a post that has too many terms for it. The post goes to one replica of a shard, the
// seed, and the others are told to copy it from there. Each still acknowledges for itself.
type seeding struct {
	once sync.Once
	// answered is closed at the first replica's answer. seed is set by then, if that one has stored the post.
	answered chan struct{}
	seed     *peerid.Tag
}

// seedPatience is the wait for a seed, in round trips, before the next replica becomes one.
const seedPatience = 4

func (s *seeding) hear(from peerid.Tag, outcome wire.Outcome) {
	s.once.Do(func() {
		if outcome == wire.Stored {
			s.seed = &from
		}
		close(s.answered)
	})
}

// awaitSeed holds a replica's first request back until one before it has answered, or all of those have had their time.
func (w *writing) awaitSeed(ctx context.Context, turn int) (answered bool) {
	select {
	case <-w.seeding.answered:
		return true
	case <-time.After(time.Duration(turn) * w.patienceFor(seedPatience)):
	case <-ctx.Done():
	}
	return false
}

// nameSeed tells a replica where to get what it is offered, if some fellow is known to have it.
func (w *writing) nameSeed(offer *wire.Offer) {
	if async.Ready(w.seeding.answered) && w.seeding.seed != nil {
		key := shard.KeyAt(offer.Shard.Position(), w.subject.ID)
		offer.Seed, offer.Entry = *w.seeding.seed, shard.Tag(key, w.subject.Sum)
	}
}

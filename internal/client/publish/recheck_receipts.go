package publish

import (
	"context"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// catchUp follows a look that has found a record superseded. A post's receipt has its text, which nothing else would
// erase if another device has deleted or edited the post. The looks go on until that is done.
func (p *Publisher) catchUp(ctx context.Context, record, cutoff *posting.Record, mayShow bool) mending {
	saved := p.SavedPost(record.ID)
	if record.Kind != posting.Post || saved == nil {
		return superseded
	}
	later, sure := p.Find(ctx, shard.Author(record.Author, shard.Posts), record.ID)
	if later != nil && later.IsDelete() && !later.IsUnfinished() && mayShow {
		return p.deleteAgain(ctx, later)
	}
	if later == nil && cutoff != nil {
		later = cutoff.TombstoneFor(record.ID)
	}
	if later == nil && !sure {
		return unmended
	} else if later == nil || !later.Supersedes(saved) {
		return superseded
	}
	switch later.Action() {
	case posting.Edit: // which then has a check of its own, so that its text does not stay either
		if _, err := p.Adopt(ctx, later); err != nil {
			return unmended
		}
	case posting.Delete:
		// While a term may show the post, the receipt is what leads there.
		if mayShow || later.IsUnfinished() || p.noteDeleted(record.ID) != nil {
			return unmended
		}
	case posting.Original, posting.Retraction, posting.Cutoff:
	}
	return superseded
}

// deleteAgain takes a delete that some shards have lost to all of its post's. That write has a check of its own.
func (p *Publisher) deleteAgain(ctx context.Context, tombstone *posting.Record) mending {
	if _, err := p.Adopt(ctx, tombstone); err != nil {
		return unmended
	}
	return superseded
}

// noteDeleted makes no receipt where the identity's removal has just erased one.
func (p *Publisher) noteDeleted(id posting.ID) error {
	p.found.Remove(id)
	return store.UpdateFromReserve(p.Store, func(w store.Writer) error {
		if _, has := keptIn(w, id); !has {
			return nil
		}
		return kept{State: api.Deleted}.put(w, id)
	})
}

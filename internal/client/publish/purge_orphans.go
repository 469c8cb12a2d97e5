package publish

import (
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Another device's delete waits for its post, which never comes if it was cancelled or held here.
// Only this peer knows that post's shards, so it looks for the recall and finishes the delete.
// It reads all recalls, so as to name no post.

// firstLook is the first pause between two looks. Each that finds the network adds its share, since the delete may never come.
const firstLook = 5 * time.Second

// watchRecalls begins the looks anew.
func (p *Publisher) watchRecalls() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return
	}
	if p.endWatch != nil {
		p.endWatch()
	}
	ctx, cancel := context.WithCancel(p.ctx)
	p.endWatch = cancel
	p.workers.Go(func() {
		defer cancel()
		if !async.Sleep(ctx, firstLook) {
			return
		}
		orphans := p.orphans()
		for pause := firstLook; ; {
			if sure := p.heedRecalls(ctx, orphans); sure && len(orphans) == 0 {
				return
			} else if sure {
				pause += pause / watchShare
			} else {
				pause = min(longestWatch, 2*pause)
			}
			if !async.Sleep(ctx, pause) {
				return
			}
			orphans = slices.DeleteFunc(orphans, func(id posting.ID) bool {
				k, ended := p.kept(id)
				return ended && len(k.homes()) == 0
			})
		}
	})
}

// orphans returns the held posts, and the cancelled ones whose shards this peer still knows.
func (p *Publisher) orphans() (ids []posting.ID) {
	_ = p.Store.View(func(tx store.Reader) error { // a failed store could keep no delete
		ownTasksIn(tx, nil, func(_ []byte, t task, record *posting.Record) bool {
			if record.Kind == posting.Post && t.Caution.hold() != "" {
				ids = append(ids, record.ID)
			}
			return true
		})
		tx.Ascend(store.Receipts, nil, nil, func(key, value []byte) bool {
			var k kept
			if cbor.Unmarshal(value, &k) == nil && len(k.homes()) > 0 {
				ids = append(ids, posting.ID(key))
			}
			return true
		})
		return nil
	})
	return ids
}

// heedRecalls takes on the deletes of some cancelled posts that other devices have begun, and those of
// the unchecked posts that they have purged. It reports whether it can have missed none.
func (p *Publisher) heedRecalls(ctx context.Context, orphans []posting.ID) (sure bool) {
	sure = true
	for _, author := range p.Authors() {
		unchecked := p.uncheckedPosts(author)
		if len(unchecked) == 0 && !slices.ContainsFunc(orphans, func(id posting.ID) bool { return id.By(author) }) {
			continue
		}
		recalls, whole := p.Recalls(ctx, author)
		for _, recall := range recalls {
			if slices.Contains(orphans, recall.ID) {
				state, err := p.Delete(ctx, recall)
				if state == api.Saved && p.Current(recall.ID) != recall.ID { // which was said of the post's new ID
					_, err = p.delete(ctx, recall, Origin{})
				}
				sure = sure && err == nil
			}
		}
		if p.deletePurged(ctx, author, unchecked, recalls) != nil || !whole || p.noteChecked(unchecked) != nil {
			sure = false
		}
	}
	return sure
}

package publish

import (
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/store"
)

// Another device's delete waits for its post, which never comes if it was cancelled here or stopped by a purge. Only this peer
// knows that post's shards, so it looks for the recall and finishes the delete. It reads all recalls, so as to name no post.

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
		if !quorum.Sleep(ctx, firstLook) {
			return
		}
		orphans := p.cancelledPosts()
		for pause := firstLook; len(orphans) > 0; {
			if p.finishRecalled(ctx, orphans) {
				pause += pause / watchShare
			} else {
				pause = min(longestWatch, 2*pause)
			}
			if !quorum.Sleep(ctx, pause) {
				return
			}
			orphans = slices.DeleteFunc(orphans, func(id posting.ID) bool {
				k, _ := p.kept(id)
				return len(k.homes()) == 0
			})
		}
	})
}

// cancelledPosts returns those whose shards this peer still knows.
func (p *Publisher) cancelledPosts() (ids []posting.ID) {
	_ = p.Store.View(func(tx store.Reader) error { // a failed store could keep no delete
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

// finishRecalled takes on the deletes of some posts that other devices have begun, and reports whether it can have missed none.
func (p *Publisher) finishRecalled(ctx context.Context, posts []posting.ID) (sure bool) {
	sure = true
	for _, author := range p.Authors() {
		if !p.Shared(author) || !slices.ContainsFunc(posts, func(id posting.ID) bool { return id.By(author) }) {
			continue
		}
		recalls, whole := p.Recalls(ctx, author)
		sure = sure && whole
		for _, recall := range recalls {
			if slices.Contains(posts, recall.ID) {
				_, err := p.Delete(ctx, recall)
				sure = sure && err == nil
			}
		}
	}
	return sure
}

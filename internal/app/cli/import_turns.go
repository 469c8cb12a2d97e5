package cli

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
)

// promptSave is about twice the usual wait of a post on a real network.
const promptSave = time.Second

// turns bounds the posts that an import offers at once. A peer sends in order, so whatever its
// upload cannot carry would stand in front of the member's own new posts.
//
// A prompt save adds a turn and a slow answer takes one away, so the median wait settles at
// promptSave, and the few posts that meet a stalled replica change little.
type turns struct {
	free chan struct{}

	mu    sync.Mutex
	total int
}

func newTurns() *turns {
	t := &turns{free: make(chan struct{}, importWorkers), total: 1}
	t.free <- struct{}{}
	return t
}

// offer publishes a draft when its turn has come.
func (t *turns) offer(ctx context.Context, peer publisher, draft api.Draft) (api.Receipt, error) {
	if !async.Await(ctx, t.free) {
		return api.Receipt{}, ctx.Err()
	}
	began := time.Now()
	receipt, err := peer.Publish(ctx, draft)
	slow := time.Since(began) > promptSave

	t.mu.Lock()
	defer t.mu.Unlock()
	if slow && t.total > 1 {
		t.total--
		return receipt, err
	}
	if !slow && receipt.State == api.Saved && t.total < cap(t.free) {
		t.total++
		t.free <- struct{}{}
	}
	t.free <- struct{}{}
	return receipt, err
}

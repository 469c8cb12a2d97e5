package search

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
)

// unreadFor is how long before a pass a shard may have last been read, and still be watched.
// A query's terms take turns.
const unreadFor = time.Minute

// vigil has a lookout at each shard that a live search reads, and collects their tips.
type vigil struct {
	*Reader
	// stirred is signalled when there is a tip, or a lookout has lost its holders.
	stirred chan struct{}
	// paying lets one lookout at a time queue for upload, so that a thousand do not hold up other streams.
	paying chan struct{}
	work   sync.WaitGroup

	// mu guards what follows, and the fields of the lookouts that say so.
	mu       sync.Mutex
	lookouts map[hotQuery]*lookout
	tips     []reason
	// busy says that a read of this pass has met relays, open lanes or a swamped home.
	// News there never stops, and their holders are spared.
	busy bool
	// posted says that the last pass did not, so that all its shards have lookouts.
	posted bool
	// tiplessUntil is when all holders send tips again.
	tiplessUntil time.Time
}

type vigilKey struct{}

// newVigil also returns a context whose reads it is told of. Its lookouts end with ctx.
func (r *Reader) newVigil(ctx context.Context) (*vigil, context.Context) {
	v := &vigil{
		Reader: r, stirred: make(chan struct{}, 1), paying: make(chan struct{}, 1), lookouts: map[hotQuery]*lookout{},
	}
	return v, context.WithValue(ctx, vigilKey{}, v)
}

// noteRead tells the vigil of a context, if there is one, that a shard has given a page.
func noteRead(ctx context.Context, g *gather, got *gathered) {
	v, ok := ctx.Value(vigilKey{}).(*vigil)
	if !ok || !got.usable() {
		return
	}
	now := posting.OrderAt(g.networkNow())
	isOpenLanes := func(h shard.Handover) bool { return h.LaneBits > 0 && h.Range.Last() >= now }
	what, holders := hotQuery{g.read.Shard, g.read.Filter}, g.Holders()
	v.mu.Lock()
	defer v.mu.Unlock()
	v.busy = v.busy || got.relayed || g.read.Shard.IsHome() && slices.ContainsFunc(got.handovers, isOpenLanes)
	if v.lookouts[what] == nil {
		v.lookouts[what], v.posted = &lookout{vigil: v, what: what}, false
	}
	l := v.lookouts[what]
	l.readAt, l.holders, l.wanted = time.Now(), holders, max(g.NeedsToConfirm(), ring.Quorum)
}

// noteSkippedHome keeps a live search awake, since only the home could tell of what follows its lanes.
func noteSkippedHome(ctx context.Context) {
	if v, ok := ctx.Value(vigilKey{}).(*vigil); ok {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.busy = true
	}
}

// post follows a pass that began some time ago.
// It starts the lookouts that are lacking, and stops those that are needless.
func (v *vigil) post(ctx context.Context, ago time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for what, l := range v.lookouts {
		switch needless := v.busy || time.Since(l.readAt) > ago+unreadFor; {
		case needless:
			if delete(v.lookouts, what); l.stop != nil {
				l.stop()
			}
		case l.stop == nil:
			var its context.Context
			its, l.stop = context.WithCancel(ctx)
			v.work.Go(func() { l.run(its) })
		}
	}
	v.posted, v.busy = !v.busy, false
}

// report returns the tips since the last call, and whether any news would bring another.
func (v *vigil) report() (tips []reason, covered bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	tips, v.tips = v.tips, nil
	covered = v.posted && !v.busy && !time.Now().Before(v.tiplessUntil)
	for _, l := range v.lookouts {
		covered = covered && l.covered
	}
	return tips, covered
}

// tip needs mu.
func (v *vigil) tip(r reason) {
	if len(v.tips) >= maxReasons {
		v.tips, r = nil, reason{}
	}
	v.tips = append(v.tips, r)
	select {
	case v.stirred <- struct{}{}:
	default:
	}
}

// pay waits until the streams' share of the upload allows some bytes.
func (v *vigil) pay(ctx context.Context, bytes int) {
	select {
	case v.paying <- struct{}{}:
		_ = v.streamPace().bytes.WaitN(ctx, bytes) // it fails only when the stream ends
		<-v.paying
	case <-ctx.Done():
	}
}

package search

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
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
	// It guards credit, which is what has been paid for and not yet used.
	paying chan struct{}
	credit int
	work   sync.WaitGroup

	// mu guards what follows, and the fields of the lookouts that say so.
	mu       sync.Mutex
	lookouts map[hotQuery]*lookout
	tips     []reason
	// busy says that a read of this pass has met relays, open lanes or a swamped home.
	// News there never stops, and their holders are spared.
	busy bool
	// posted says that all the shards of the last pass have lookouts, and started counts those that run.
	posted  bool
	started int
	// readsToGo must be made before it tries again, once it has stood down.
	readsToGo int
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
	v.readsToGo = max(v.readsToGo-1, 0)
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
	v.dismiss(func(l *lookout) bool { return v.busy || time.Since(l.readAt) > ago+unreadFor })
	v.posted, v.busy = !v.busy && v.readsToGo == 0 && v.canAfford(), false
	for _, l := range v.lookouts {
		if v.posted && l.stop == nil {
			var its context.Context
			its, l.stop = context.WithCancel(ctx)
			v.started++
			v.streamPace().lookouts.Add(1)
			v.work.Go(func() {
				defer v.streamPace().lookouts.Add(-1)
				l.run(its)
			})
		}
	}
}

// canAfford reports whether the upload allows its lookouts. Only a feed that has none yet is turned away. It needs mu.
func (v *vigil) canAfford() bool {
	pace := v.streamPace()
	return v.started > 0 || len(v.lookouts) <= fewAuthors || float64(pace.lookouts.Load()) < pace.mostLookouts()
}

// dismiss needs mu.
func (v *vigil) dismiss(which func(*lookout) bool) {
	for what, l := range v.lookouts {
		if !which(l) {
			continue
		}
		if delete(v.lookouts, what); l.stop != nil {
			l.stop()
			v.started--
		}
	}
}

// standDown gives up all watches once one shard has too few. The stream cannot rest, so they would only keep upload and
// holders' room from streams that could. The next try waits for turns, not for a time, so that tries take no more of a
// crowded upload than of a free one. It needs mu.
func (v *vigil) standDown() {
	v.posted, v.readsToGo = false, len(v.lookouts)*int(seatTurn/turnEvery)
	v.dismiss(func(*lookout) bool { return true })
	v.tip(reason{})
}

func (v *vigil) isPosted() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.posted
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

// pay waits until the streams' share of the upload allows some bytes. It takes a read's worth at each turn, as those
// who read do, or its watches would lapse behind them.
func (v *vigil) pay(ctx context.Context, bytes int) {
	select {
	case v.paying <- struct{}{}:
		if v.credit -= bytes; v.credit < 0 {
			_ = v.streamPace().bytes.WaitN(ctx, readBytes) // it fails only when the lookout ends
			v.credit += readBytes
		}
		<-v.paying
	case <-ctx.Done():
	}
}

package replica

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// maxLackingSpans bounds what a partner can make us remember. Beyond it, all is compared.
const maxLackingSpans = 64

// repairer copies what partners hold and this peer lacks. Polls tell it where to look, and leases ask it what is left.
type repairer struct {
	*quorum.Client
	log     *slog.Logger
	index   *reconcile.Index
	changes *changelog
	table   func() *table
	elapsed func() time.Duration
	// take verifies and keeps entries. It must not be called under mu.
	take     func(from peerid.Peer, fetched *wire.Fetched, of *piece, firstCopy bool) (last shard.Key, kept int, err error)
	unneeded func() bool
	// drained returns the end of a run of keys, from the given one on, that need not be copied.
	drained func(from shard.Key, began time.Time) (last shard.Key, ok bool)
	// progressed follows the end of a comparison, which a lease may be waiting for.
	progressed func()

	// mu guards what follows, the pieces and the sources. It may be taken under Replica.mu.
	mu     sync.Mutex
	pieces []*piece
	// pulling holds the tags that are being fetched, and since when. Each partner adds one batch at most.
	pulling map[uint64]time.Time
	// restUntil is when first copies may go on after a page that was slow to store.
	restUntil time.Time
}

func newRepairer(r *Replica) *repairer {
	return &repairer{
		Client: r.Client, log: r.Log, index: r.index, changes: r.changes, table: r.table.Load, elapsed: r.Clock.Elapsed,
		drained: r.handovers.drainedThrough,
		take:    r.take, unneeded: r.unneeded, progressed: func() { r.wake.Raise() }, pulling: map[uint64]time.Time{},
	}
}

// source is a partner as repair sees it.
type source struct {
	// peer returns its present address. It must not be called under repairer.mu.
	peer func() peerid.Peer
	log  *slog.Logger
	// work tells the copier that lacking has grown.
	work async.Signal
	// lied is when it was last caught lying.
	lied atomic.Pointer[time.Time]

	// lacking is where it may hold entries that its log will not tell us of, and
	// comparing is the part of that which is being copied now.
	lacking, comparing spans
	failures           int
}

// beginComparing takes some spans off what is lacking, so that changes from now on add them again.
func (p *source) beginComparing(taken ...span) {
	p.comparing, p.lacking = taken, p.lacking.minus(taken...)
}

func (p *source) endComparing(unfinished ...span) {
	p.comparing, p.lacking = nil, p.lacking.plus(unfinished...)
}

// compareAgain adds some spans to what is to be copied from a source, and forgets those outside covered.
func (r *repairer) compareAgain(p *source, changed, covered spans) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.lacking = p.lacking.plus(changed...).within(covered); len(p.lacking) > maxLackingSpans {
		p.lacking = covered
	}
	if len(p.lacking) > 0 {
		p.work.Raise()
	}
}

// uncopied reports whether a source may hold entries in a span that are not here yet, and if so whether it keeps failing to send them.
func (r *repairer) uncopied(p *source, s span) (uncopied, withheld bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	uncopied = p.lacking.overlaps(s) || p.comparing.overlaps(s)
	return uncopied, uncopied && p.failures >= maxCopyFailures
}

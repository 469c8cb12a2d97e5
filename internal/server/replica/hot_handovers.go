package replica

import (
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot/handover"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// handoverKeeper makes the hand-overs of full and hot shards, weighs those of partners, and drains the records.
type handoverKeeper struct {
	r      *Replica
	limits shard.Limits

	flaring, tending, draining, folding, undoing *agenda

	folds    folds
	closings closings
	moved    movedRecords
	sites    *memo[ring.Position, site]
	// heat follows the rate of new posts of the homes that were last written to.
	heat *memo[ring.Position, handover.Heat]
	// dropping is held while moved records are dropped, and while a fold comes to count on some.
	// It is a channel, since a wait for a mutex across a sync would stop virtual time.
	dropping chan struct{}
	// uploading is held during each step of a fold, and a drain passes it before each batch.
	uploading chan struct{}
	// drained says where the next slice of each long drain begins. Only the draining goroutine uses it.
	drained map[shard.Shard]posting.ID
	// links holds the pairs of parent and child that have been confirmed, and when.
	links      *lru.Cache[[2]shard.Shard, time.Duration]
	confirming singleflight.Group
	// inquiring says that there are offers to ask about.
	inquiring async.Signal
	// Replica.mu guards offers, and the number of their disputes that are being settled.
	offers   *handover.Book
	settling int
	// anyDisputed spares reads that lock.
	anyDisputed atomic.Bool
}

func newHandoverKeeper(r *Replica) *handoverKeeper {
	links, _ := lru.New[[2]shard.Shard, time.Duration](256) // fails only for a size below 1
	limits := shard.LimitsOf(r.Rules.SmallShards)
	return &handoverKeeper{
		r: r, limits: limits, closings: newClosings(), sites: newSites(), undoing: newAgenda(),
		heat:    newMemo[ring.Position](maxWarmHomes, func() *handover.Heat { return &handover.Heat{Limits: limits} }),
		flaring: newAgenda(), tending: newAgenda(), draining: newAgenda(), folding: newAgenda(), links: links,
		folds: newFolds(), dropping: make(chan struct{}, 1), uploading: make(chan struct{}, 1),
		inquiring: async.NewSignal(), offers: handover.NewBook(), drained: map[shard.Shard]posting.ID{},
	}
}

func (k *handoverKeeper) start() {
	wire.MoveMethod.Handle(k.r.Endpoint, k.serveMove)
	wire.EndorseMethod.Handle(k.r.Endpoint, k.serveEndorse)
	wire.SealedMethod.Handle(k.r.Endpoint, k.serveSealed)
	wire.FoldMethod.Handle(k.r.Endpoint, k.serveFold)
	k.r.workers.Go(func() { k.folding.run(k.r.ctx, k.fold) })
	k.r.workers.Go(func() { k.flaring.run(k.r.ctx, k.flare) })
	k.r.workers.Go(func() { k.tending.run(k.r.ctx, k.tend) })
	k.r.workers.Go(func() { k.draining.run(k.r.ctx, k.drain) })
	k.r.workers.Go(func() { k.undoing.run(k.r.ctx, k.undoFalseHandovers) })
	k.r.workers.Go(k.inquireAsNeeded)
}

// noteHeld follows the storing of a hand-over.
func (k *handoverKeeper) noteHeld(s shard.Shard, h shard.Handover) {
	k.r.mu.Lock()
	k.offers.Forget(s, h)
	k.r.mu.Unlock()
	if h.IsClosure() {
		k.closings.with(s, func(c *closing) { c.closedAt = time.Now() })
	} else if h.LaneBits > 0 {
		k.noteLanes(s, h)
	}
	k.tending.add(s, 0)
}

package replica

import (
	"sync/atomic"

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

	flaring, tending, draining, undoing, countersigning *agenda

	countersignatures countersignatures

	moved movedRecords
	sites *memo[ring.Position, site]
	// heat follows the rate of new posts of the homes that were last written to.
	heat *memo[ring.Position, handover.Heat]
	// intake has the arrivals at the lanes that were last written to.
	intake *memo[shard.Shard, handover.Arrivals]
	// drained says where the next slice of each long drain begins. Only the draining goroutine uses it.
	drained map[shard.Shard]posting.ID
	// links holds the hand-overs to this peer's shards that have been confirmed, by parent and child.
	links      *lru.Cache[[2]shard.Shard, link]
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
	links, _ := lru.New[[2]shard.Shard, link](256) // fails only for a size below 1
	limits := shard.LimitsOf(r.Rules.SmallShards)
	return &handoverKeeper{
		r: r, limits: limits, sites: newSites(), undoing: newAgenda(),
		countersigning: newAgenda(), countersignatures: countersignatures{widest: map[shard.Shard]shard.Entry{}},
		heat:    newMemo[ring.Position](maxWarmHomes, func() *handover.Heat { return &handover.Heat{Limits: limits} }),
		intake:  newMemo[shard.Shard](maxWarmHomes, func() *handover.Arrivals { return &handover.Arrivals{} }),
		flaring: newAgenda(), tending: newAgenda(), draining: newAgenda(), links: links,
		inquiring: async.NewSignal(), offers: handover.NewBook(), drained: map[shard.Shard]posting.ID{},
	}
}

func (k *handoverKeeper) start() {
	wire.MoveMethod.Handle(k.r.Endpoint, k.serveMove)
	wire.EndorseMethod.Handle(k.r.Endpoint, k.serveEndorse)
	wire.IntakeMethod.Handle(k.r.Endpoint, k.serveIntake)
	wire.SealedMethod.Handle(k.r.Endpoint, k.serveSealed)
	k.r.workers.Go(func() { k.flaring.run(k.r.ctx, k.flare) })
	k.r.workers.Go(func() { k.tending.run(k.r.ctx, k.tend) })
	k.r.workers.Go(func() { k.draining.run(k.r.ctx, k.drain) })
	k.r.workers.Go(func() { k.undoing.run(k.r.ctx, k.undoFalseHandovers) })
	k.r.workers.Go(func() { k.countersigning.run(k.r.ctx, k.renewCountersignatures) })
	k.r.workers.Go(k.inquireAsNeeded)
}

// noteHeld follows the storing of a hand-over.
func (k *handoverKeeper) noteHeld(s shard.Shard, h shard.Handover) {
	k.r.mu.Lock()
	k.offers.Forget(s, h)
	k.r.mu.Unlock()
	if h.Width > 0 {
		k.noteLanes(s, h)
	}
	k.wantCountersigned(s, h)
	k.tending.add(s, 0)
}

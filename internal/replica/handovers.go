package replica

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/murmur-search/murmur/internal/shard"
)

// handoverKeeper makes the hand-overs of full and hot shards, weighs those of partners, and drains the records.
type handoverKeeper struct {
	r *Replica

	tending, draining *agenda
	heat              writeHeat
	moved             movedRecords
	// links holds the pairs of parent and child that have been confirmed.
	links      *lru.Cache[[2]shard.Shard, struct{}]
	confirming singleflight.Group
	// inquiring says that an offer's children are to be asked.
	inquiring chan struct{}
	// offers is guarded by Replica.mu.
	offers offerBook
}

func newHandoverKeeper(r *Replica) *handoverKeeper {
	links, _ := lru.New[[2]shard.Shard, struct{}](256) // fails only for a size below 1
	return &handoverKeeper{
		r: r, tending: newAgenda(), draining: newAgenda(), links: links,
		inquiring: make(chan struct{}, 1), offers: newOfferBook(),
	}
}

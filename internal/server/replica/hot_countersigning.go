package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Beside four liars, an honest holder's hand-overs look invented unless a second holder has signed one. A seal's
// signers leave in time, and the other honest holders may be asleep when a reader comes. So a holder keeps the
// signatures of its present fellows at hand.

// countersignEvery is far less than it takes for all of a shard's holders to be replaced.
const countersignEvery = 30 * time.Second

// countersignatures has, for each shard with hand-overs, the one with most lanes and others' signatures of it.
type countersignatures struct {
	mu     sync.Mutex
	widest map[shard.Shard]shard.Entry
}

func (c *countersignatures) of(s shard.Shard) (shard.Entry, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.widest[s]
	return e, ok
}

// keep reports false if it has another hand-over that is as wide.
func (c *countersignatures) keep(e shard.Entry) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old, ok := c.widest[e.Shard]; ok && old.Handover != e.Handover && old.Handover.Lanes() >= e.Handover.Lanes() {
		return false
	}
	c.widest[e.Shard] = e
	return true
}

func (c *countersignatures) drop(s shard.Shard) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.widest, s)
}

// wantCountersigned is told of every hand-over that is stored, and at a start of those that were.
func (k *handoverKeeper) wantCountersigned(s shard.Shard, h shard.Handover) {
	if k.countersignatures.keep(shard.Entry{Shard: s, Handover: h}) {
		k.countersigning.add(s, 0)
	}
}

// renewCountersignatures asks the holders to sign, unless a quorum of those that have are still present.
func (k *handoverKeeper) renewCountersignatures(s shard.Shard) (again time.Duration) {
	e, _ := k.countersignatures.of(s)
	key := shard.KeyAt(s.Position(), shard.HandoverID(e.Handover))
	value, _ := k.r.stored(key)
	stored, err := shard.Decode(key[:], value)
	if err != nil || stored.Shard != s { // it was dropped
		k.countersignatures.drop(s)
		for _, h := range k.handoversOf(s) {
			k.wantCountersigned(s, h)
		}
		return 0
	}
	if k.r.table.Load().at(s.Position()) == nil {
		return beat
	}
	fellows := slices.DeleteFunc(k.presentHolders(s.Position()), func(p peerid.Peer) bool { return p.ID == k.r.self })
	if e.Seal == nil {
		e.Seal = k.verified(s, e.Handover, stored.Seal, idsOf(fellows))
		k.countersignatures.keep(e)
	}
	if present := signedBy(e.Seal, fellows); len(present) < ring.Quorum {
		others := slices.DeleteFunc(fellows, func(p peerid.Peer) bool { return present.Has(p.ID) })
		ask := wire.Endorse{Shard: s, Handovers: []shard.Handover{e.Handover}}
		e.Seal = append(present, k.gather(others, ask, k.r.fellowPatience())[0].Seal...)
		if k.countersignatures.keep(e); len(e.Seal) == 0 {
			return beat // so any fellow that has upheld its lease is asked too
		}
	}
	return countersignEvery
}

// countersignatureOf returns nil unless a present holder has signed.
func (k *handoverKeeper) countersignatureOf(s shard.Shard) *wire.Countersignature {
	e, _ := k.countersignatures.of(s)
	if present := signedBy(e.Seal, k.presentHolders(s.Position())); len(present) > 0 {
		return &wire.Countersignature{Handover: e.Handover, By: present[0]}
	}
	return nil
}

func signedBy(seal shard.Seal, holders lease.Set) shard.Seal {
	return slices.DeleteFunc(slices.Clone(seal), func(e shard.Endorsement) bool { return !holders.Has(e.Signer) })
}

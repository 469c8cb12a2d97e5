package replica

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/hot/handover"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// This file is a lane's part in a fold, and folding.go the home's.

const (
	// closureSettles is when every replica has had a closure, and all that the others took before it.
	closureSettles = dropAfter + beat
	maxClosings    = 1024
)

// closings are the lanes that this peer has lately been asked to write to, or to close.
type closings struct{ *memo[shard.Shard, closing] }

type closing struct {
	// asked has the order that each holder of the home has named.
	asked    map[peerid.ID]uint64
	closedAt time.Time
}

func newClosings() closings {
	blank := func() *closing { return &closing{asked: map[peerid.ID]uint64{}} }
	return closings{newMemo[shard.Shard](maxClosings, blank)}
}

// agreed returns the lowest order from which a quorum wants a lane closed. Fewer could be liars.
func (c *closings) agreed(lane shard.Shard) (from uint64) {
	from = math.MaxUint64
	c.with(lane, func(one *closing) {
		if len(one.asked) >= ring.Quorum {
			from = slices.Sorted(maps.Values(one.asked))[ring.Quorum-1]
		}
	})
	return from
}

// closedFrom returns the order from which a shard saves nothing, which is the greatest if it is open.
func (r *Replica) closedFrom(s shard.Shard) (from uint64) {
	if from = math.MaxUint64; !s.IsLane() {
		return from
	}
	_ = r.Store.View(func(tx store.Reader) error { // a store that has failed acknowledges nothing
		descendShard(tx, s, shard.Top().Next(), posting.LastAt(math.MaxUint64), func(id posting.ID, _ shard.Value) bool {
			if h, _ := shard.HandoverOf(id); h.IsClosure() {
				from = min(from, h.Range.Start)
			}
			return true
		})
		return nil
	})
	return from
}

// savesBelow returns the order from which a shard must save nothing. A lane's replica that is in doubt may lack
// its closure, and the home's readers would skip what it saved. That doubt outlasts any fold.
func (r *Replica) savesBelow(s shard.Shard) uint64 {
	if s.IsLane() && r.mayBeClosed(s, r.RoleAt(s.Position())) && !r.hasServedThroughout(s) {
		return s.Range.Start
	}
	return r.closedFrom(s)
}

// hasServedThroughout reports whether a lane is younger than all that its range may lack. Only unflagged replicas close
// a lane, and there are none elsewhere while this set can save, unless its side has given up on the others.
func (r *Replica) hasServedThroughout(lane shard.Shard) bool {
	s, opened := r.table.Load().at(lane.Position()), handover.EarliestOpening(lane.Range)
	startedOver := time.Unix(r.Overlay.Standing().StartedOver, 0)
	return s != nil && opened.After(s.resumed) && opened.After(s.barred) && opened.Sub(startedOver) > lease.DoubtLasts
}

// unlessClosed sends a record that has been taken above a closure on to the home. It comes after the sync, so no
// acknowledgement passes a closure, and a tombstone still replaces its post here.
func (r *Replica) unlessClosed(s shard.Shard, order uint64, written wire.Written) wire.Written {
	if written.Outcome != wire.Stored && written.Outcome != wire.Redirected || order < r.savesBelow(s) {
		return written
	}
	return wire.Written{Outcome: wire.Redirected, Handovers: []shard.Handover{shard.Closure(order)}}
}

func (k *handoverKeeper) serveFold(
	ctx context.Context, from peerid.Peer, request wire.Request[wire.Fold],
) (wire.Reply[wire.Tail], error) {
	fold, lane := &request.Body, request.Body.Shard
	if !lane.Valid() || !lane.IsLane() || len(fold.Wanted) > wire.MaxTail {
		return wire.Reply[wire.Tail]{}, shard.ErrMisplaced
	}
	role := k.r.RoleAt(lane.Position())
	mayLack := role.Partial || role.gapIn(lane).Kind == wire.GapLost // a fold would hide the gap from readers
	if !role.Current || mayLack || k.mayLack(lane) {
		return reply(role, request.Named, false, wire.Tail{}), nil
	}
	if fold.From == 0 {
		turns, err := k.turnsOf(lane)
		return reply(role, request.Named, true, wire.Tail{Turns: turns}), err
	}
	if k.r.closedFrom(lane) == math.MaxUint64 {
		if err := k.r.gate.checkHolder(ctx, lane.Home, from.ID); err != nil {
			return wire.Reply[wire.Tail]{}, err
		}
		k.closings.with(lane, func(c *closing) { c.asked[from.ID] = fold.From })
		if agreed := k.closings.agreed(lane); role.Writes && lane.Range.Contains(agreed) {
			k.propose(lane, shard.Closure(agreed))
		}
	}
	tail, err := k.tailOf(lane, fold.Wanted)
	return reply(role, request.Named, true, tail), err
}

// turnsOf counts a lane's newest records, and more than a home would take.
func (k *handoverKeeper) turnsOf(lane shard.Shard) (turns []wire.Turn, _ error) {
	n := 0
	err := k.r.Store.View(func(tx store.Reader) error {
		descendShard(tx, lane, posting.ID{}, shard.Top(), func(id posting.ID, _ shard.Value) bool {
			if start := shard.TurnStart(id.Order()); len(turns) == 0 || turns[len(turns)-1].Start != start {
				turns = append(turns, wire.Turn{Start: start})
			}
			turns[len(turns)-1].Records++
			n++
			return n <= handover.Folded
		})
		return nil
	})
	return turns, err
}

// tailOf lists a lane's records above its closure, and above any that it has handed over or has no room to list.
func (k *handoverKeeper) tailOf(lane shard.Shard, wanted wire.Refs) (tail wire.Tail, _ error) {
	if tail.From = k.r.closedFrom(lane); tail.From == math.MaxUint64 {
		return wire.Tail{}, nil
	}
	k.closings.with(lane, func(c *closing) {
		if c.closedAt.IsZero() { // as after a restart
			c.closedAt = time.Now()
		}
		tail.SettlesInMS = uint16(max(closureSettles-time.Since(c.closedAt), 0).Milliseconds())
	})
	err := k.r.Store.View(func(tx store.Reader) error {
		for _, h := range handovers(tx, lane, tail.From, lane.Range.Last()) {
			tail.From = max(tail.From, h.Range.Last()+1)
		}
		size := 0
		descendShard(tx, lane, posting.FirstAt(tail.From), shard.Top(), func(id posting.ID, v shard.Value) bool {
			if len(tail.Refs) == wire.MaxTail {
				tail.From = id.Order() + 1
				return false
			}
			ref := wire.RefTo(id, v.Record())
			if tail.Refs = append(tail.Refs, ref); size < wire.MaxPageBytes && slices.Contains(wanted, ref) {
				tail.Records, size = append(tail.Records, bytes.Clone(v.Record())), size+len(v.Record())
			}
			return true
		})
		return nil
	})
	return tail, err
}

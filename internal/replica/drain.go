package replica

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/reconcile"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// dropAfter is the time from a child's saving a record to our dropping it: by then every
	// replica of the child that answers has it, and every replica here has the hand-over.
	dropAfter = lease.Term + 2500*time.Millisecond
	// moveBytes bounds a batch, which goes to five replicas at once.
	moveBytes  = 8 << 10
	drainRetry = 30 * time.Second
	// drainShare is the part of the upload budget that moving takes, which keeps up with shard.HomeRate.
	// It also bounds what the child's replicas must pass on to their standbys.
	drainShare = 0.3
	// moveOverhead is what a call to one replica takes besides its references or records, lookups included.
	moveOverhead = 250
)

var errUnconfirmed = errors.New("no quorum of the parent shard has that hand-over")

// drainPause lets the replicas send the records, so that the standbys send only references.
func drainPause(rank int) time.Duration {
	if rank < ring.Replicas {
		return time.Second
	}
	return drainRetry
}

// confirm reports whether a quorum of parent has handed records to child, so that readers will look there. The
// contacts of a hot term know, which spares its home. For a writer's hint they can say no too, since only they give hints.
func (k *handoverKeeper) confirm(ctx context.Context, parent, child shard.Shard, hinted bool) bool {
	link := [2]shard.Shard{parent, child}
	if k.links.Contains(link) {
		return true
	}
	h := shard.Handover{Range: child.Range}
	if parent.LaneBits == 0 {
		h.LaneBits = child.LaneBits
	}
	if !parent.Valid() || !parent.Allows(h) || !slices.Contains(parent.Children(h), child) {
		return false
	}
	from, to := shard.KeyAt(parent.Position(), posting.ID{}), shard.KeyAt(child.Position(), posting.ID{})
	_, err, _ := k.confirming.Do(string(from[:8])+string(to[:8]), func() (any, error) {
		if h.LaneBits > 0 {
			if borneOut, denied := k.noticed(ctx, parent, h); borneOut {
				return k.links.Add(link, struct{}{}), nil
			} else if denied && hinted {
				return nil, errUnconfirmed
			}
		}
		shows := func(p wire.Page) bool { return slices.Contains(p.Handovers, h) }
		// A quorum without it settles the matter too, or a false hint would wait out every silent replica.
		pages := k.r.Survey(ctx, parent, h.Range.Start, h.Range.Start, controlClass, func(pages []wire.Page) bool {
			shown := quorum.Count(pages, shows)
			return max(shown, len(pages)-shown) >= ring.Quorum
		})
		if quorum.Count(pages, shows) < ring.Quorum {
			return nil, errUnconfirmed
		}
		return k.links.Add(link, struct{}{}), nil
	})
	return err == nil
}

// drain moves a shard's handed-over records to its children, and then drops them.
func (k *handoverKeeper) drain(s shard.Shard) (again time.Duration) {
	c, err := k.contentsOf(s)
	_, handed := c.Part()
	st := k.r.table.Load().at(s.Position())
	if err != nil || st == nil || len(handed) == 0 {
		return 0
	}
	if len(handed) > shard.Capacity {
		handed, again = handed[:shard.Capacity], time.Second
	}
	loads, items := map[shard.Shard][]*posting.Record{}, map[posting.ID]reconcile.Item{}
	for _, id := range handed {
		key := shard.KeyAt(s.Position(), id)
		value, _ := k.r.stored(key)
		if value == nil {
			continue
		}
		record, err := posting.Parse(value.Record())
		if err != nil {
			continue
		}
		if len(k.r.uncleared(&shard.Entry{Shard: s, Record: record})) == 0 {
			items[id] = reconcile.Item{Key: key, Sum: record.Sum}
		} else {
			again = drainRetry // its duty is handed on only with it
		}
		for i, h := range shard.Covering(c.Handovers, s.OrderOf(id)) {
			// What a record supersedes may have gone by any of several rival hand-overs.
			if i == 0 || record.Kind != posting.Post {
				child := s.Child(h, id.Order())
				loads[child] = append(loads[child], record)
			}
		}
	}
	// Each replica first sends its own fifth, so that the rest is mostly there when it offers that.
	for _, own := range []bool{true, false} {
		for child, records := range loads {
			part := slices.DeleteFunc(slices.Clone(records), func(record *posting.Record) bool {
				return (int(record.Sum[1])%ring.Replicas == st.rank) != own
			})
			for _, record := range k.move(s, child, part) {
				delete(items, record.ID)
				again = drainRetry
			}
		}
		if own && !quorum.Sleep(k.r.ctx, beat) {
			return 0
		}
	}
	if len(items) == 0 || !quorum.Sleep(k.r.ctx, dropAfter) {
		return again
	}
	moved := slices.Collect(maps.Values(items))
	if k.noteMoved(moved); k.r.drop(moved) != nil {
		return drainRetry
	}
	return again
}

// move saves records in a child shard, batch by batch, and returns those that it could not.
func (k *handoverKeeper) move(parent, child shard.Shard, records []*posting.Record) (left []*posting.Record) {
	for len(records) > 0 {
		n, size := 0, 0
		for ; n < len(records) && size < moveBytes; n++ {
			size += len(records[n].Raw)
		}
		var sent atomic.Int64
		start := time.Now()
		if !k.r.Endpoint.AwaitPosting(k.r.ctx, size) || !k.moveBatch(parent, child, records[:n], &sent) {
			break
		}
		records = records[n:]
		if budget := k.r.Endpoint.Budget(); budget > 0 {
			quorum.Sleep(k.r.ctx, time.Duration(float64(8*sent.Load())/drainShare/float64(budget)*float64(time.Second))-time.Since(start))
		}
	}
	return records
}

func (k *handoverKeeper) moveBatch(parent, child shard.Shard, records []*posting.Record, sent *atomic.Int64) bool {
	offer := wire.Move{Parent: parent, Shard: child}
	for _, record := range records {
		offer.Offer = append(offer.Offer, wire.RefOf(record.ID, record.Sum))
	}
	round := quorum.Begin(k.r.ctx, k.r.Client, child.Position(), overlay.RouteOptions{Class: transport.Repair},
		func(ctx context.Context, to quorum.Target) (wire.Reply[wire.Moved], error) {
			sent.Add(int64(moveOverhead + len(offer.Offer)*len(wire.Ref{})))
			answer, err := quorum.Call(k.r.Client, wire.MoveMethod, offer)(ctx, to)
			if err != nil || !answer.Serving || len(answer.Body.Lacks) == 0 {
				return answer, err
			}
			rest := wire.Move{Parent: parent, Shard: child}
			for i, record := range records {
				if slices.Contains(answer.Body.Lacks, uint16(i)) {
					rest.Records = append(rest.Records, record.Raw)
					sent.Add(int64(len(record.Raw)))
				}
			}
			return quorum.Call(k.r.Client, wire.MoveMethod, rest)(ctx, to)
		})
	defer round.Close()
	for round.Next() {
		if len(quorum.Agreeing(round.Answers(), func(quorum.Answer[wire.Moved]) bool { return true })) >= ring.Quorum {
			return true
		}
	}
	return false
}

func (k *handoverKeeper) serveMove(ctx context.Context, from peerid.Peer, request wire.Request[wire.Move]) (wire.Reply[wire.Moved], error) {
	move, at := &request.Body, request.Body.Shard.Position()
	var moved wire.Moved
	if role := k.r.RoleAt(at); !role.Writes {
		return reply(role, request.Named, false, moved), nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorum.RoundTime)
	defer cancel()
	if len(move.Offer) > moveBytes/64 || !k.confirm(ctx, move.Parent, move.Shard, false) {
		return wire.Reply[wire.Moved]{}, errUnconfirmed
	}
	err := k.r.Store.View(func(tx store.Reader) error {
		moved.Lacks = lacking(tx, at, move.Offer)
		return nil
	})
	if err == nil && len(move.Records) > 0 {
		err = k.takeMoved(ctx, from.ID, move)
	}
	role := k.r.RoleAt(at)
	return reply(role, request.Named, role.Writes, moved), cmp.Or(err, k.r.checkStore())
}

// takeMoved keeps records without admissions, which only a holder of the parent may send.
func (k *handoverKeeper) takeMoved(ctx context.Context, from peerid.ID, move *wire.Move) error {
	if holders, err := k.r.gate.signersAt(ctx, move.Parent.Position(), []peerid.Tag{peerid.TagOf(from)}); err != nil || holders[0] != from {
		return cmp.Or(err, errNoAdmission)
	}
	var entries []shard.Entry
	for _, raw := range move.Records {
		record, err := k.r.Verifier.Open(raw)
		if err != nil {
			return err
		}
		entry := shard.Entry{Shard: move.Shard, Record: record}
		if err := entry.Check(); err != nil {
			return err
		}
		entries = append(entries, entry)
	}
	return k.r.keep(entries, false)
}

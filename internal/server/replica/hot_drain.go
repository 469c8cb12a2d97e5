package replica

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// dropAfter is the time from a child's saving a record to our dropping it: by then every
	// replica of the child that answers has it, and every replica here has the hand-over.
	dropAfter = lease.Term + 2500*time.Millisecond
	// moveBytes bounds a batch, which goes to five replicas at once.
	moveBytes  = 8 << 10
	drainRetry = 30 * time.Second
	// drainSlice bounds the records that a drain holds in memory.
	drainSlice = 2048
	// drainShare is the part of the upload budget that moving takes, which keeps up with a home's rate.
	// It also bounds what the child's replicas must pass on to their standbys.
	drainShare = 0.3
	// moveOverhead is what a call to one replica takes besides its references or records, lookups included.
	moveOverhead = 250
)

// drainPause lets the replicas send the records, so that the standbys send only references.
func drainPause(rank int) time.Duration {
	if rank < ring.Replicas {
		return time.Second
	}
	return drainRetry
}

// drain moves one slice of a shard's handed-over records to its children, and has them dropped.
func (k *handoverKeeper) drain(s shard.Shard) (again time.Duration) {
	high := cmp.Or(k.drained[s], shard.Top())
	delete(k.drained, s)
	st, held := k.r.table.Load().at(s.Position()), k.handoversOf(s)
	if st == nil {
		return 0
	}
	records := k.handedOver(s, held, high, drainSlice)
	moved := k.moveAll(s, held, records, st.rank)
	if len(moved) > 0 {
		k.r.workers.Go(func() {
			if async.Sleep(k.r.ctx, dropAfter) {
				k.noteMoved(moved)
				_ = k.r.drop(moved) // or else the next pass finds them
			}
		})
	}
	switch {
	case len(records) == drainSlice:
		k.drained[s], _ = records[drainSlice-1].ID.Previous()
		return time.Millisecond // other shards take their turns between
	case len(records) == 0 && high == shard.Top():
		return 0
	}
	return drainRetry
}

// handedOver returns the newest of a shard's records up to some ID that hand-overs cover. Those come latest end first.
func (k *handoverKeeper) handedOver(s shard.Shard, by []shard.Handover, high posting.ID, most int) []*posting.Record {
	if len(by) == 0 || !k.ownsPosition(s) {
		return nil
	}
	var records []*posting.Record
	_ = k.r.Store.View(func(tx store.Reader) error { // a store that has failed has nothing to move
		for i, more := 0, true; more && i < len(by) && len(records) < most; i++ {
			first, last := s.Between(by[i].Range.Start, by[i].Range.Last())
			if first.Compare(high) > 0 {
				continue
			}
			last = slices.MinFunc([]posting.ID{last, high}, posting.ID.Compare)
			descendShard(tx, s, first, last, func(_ posting.ID, v shard.Value) bool {
				if record, err := posting.Parse(bytes.Clone(v.Record())); err == nil {
					records = append(records, record)
				}
				return len(records) < most
			})
			high, more = first.Previous()
		}
		return nil
	})
	return records
}

// moveAll saves records in the children that some hand-overs give them to, and returns those that may be dropped.
func (k *handoverKeeper) moveAll(s shard.Shard, by []shard.Handover, all []*posting.Record, rank int) []reconcile.Item {
	// Each replica first sends its own fifth, so that the rest is mostly there when it offers that.
	own, rest := map[shard.Shard][]*posting.Record{}, map[shard.Shard][]*posting.Record{}
	items := map[posting.ID]reconcile.Item{}
	for _, record := range all {
		versions := k.r.withLosers(&shard.Entry{Shard: s, Record: record})
		key := shard.KeyAt(s.Position(), record.ID)
		isNoted := store.Peek(k.r.Store, func(tx store.Reader) bool { return lateNotes.has(tx, key) })
		if len(versions) == 1 && !isNoted { // newcomers inherit a duty only with its record
			items[record.ID] = reconcile.Item{Key: key, Sum: record.Sum}
		}
		loads := rest
		if int(record.Sum[1])%ring.Replicas == rank {
			loads = own
		}
		for i, h := range s.Ways(by, record.ID) {
			// What a record supersedes may have gone by any of several rival hand-overs.
			if child := s.Child(h, record.ID.Order()); i == 0 || !record.IsOriginal() {
				loads[child] = append(loads[child], versions...)
			}
		}
	}
	send := func(loads map[shard.Shard][]*posting.Record) {
		for child, records := range loads {
			for _, record := range k.move(s, child, records) {
				delete(items, record.ID)
			}
		}
	}
	if send(own); len(rest) > 0 && !async.Sleep(k.r.ctx, beat) {
		return nil
	}
	send(rest)
	return slices.Collect(maps.Values(items))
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
			seconds := float64(8*sent.Load()) / drainShare / float64(budget)
			async.Sleep(k.r.ctx, time.Duration(seconds*float64(time.Second))-time.Since(start))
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

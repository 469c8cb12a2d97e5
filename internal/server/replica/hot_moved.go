package replica

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
)

const (
	maxMoved = 4 * drainSlice
	// movedKept is time enough for the neighbours to drop the same records.
	movedKept = sweepEvery
)

// movedRecords are those that we have lately seen saved in a child shard, and dropped. The summaries still count
// them, or every comparison with a neighbour that has yet to drop its own would fetch them all again.
type movedRecords struct {
	mu sync.Mutex
	// batches are in the order in which they came. sorted has all their items, and is replaced when it changes.
	batches []movedBatch
	sorted  []reconcile.Item
}

type movedBatch struct {
	items []reconcile.Item
	at    time.Time
}

func byKey(a, b reconcile.Item) int { return bytes.Compare(a.Key[:], b.Key[:]) }

// add takes in any items, and returns the old ones that it has forgotten.
func (m *movedRecords) add(items []reconcile.Item) (forgotten []reconcile.Item) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(items) > 0 {
		m.batches = append(m.batches, movedBatch{items, time.Now()})
	}
	var sorted []reconcile.Item
	for i, batch := range slices.Backward(m.batches) {
		if len(sorted)+len(batch.items) > maxMoved || time.Since(batch.at) > movedKept {
			for _, old := range m.batches[:i+1] {
				forgotten = append(forgotten, old.items...)
			}
			m.batches = slices.Delete(m.batches, 0, i+1)
			break
		}
		sorted = append(sorted, batch.items...)
	}
	slices.SortStableFunc(sorted, byKey) // so that of two versions the later stays
	m.sorted = slices.CompactFunc(sorted, func(a, b reconcile.Item) bool { return a.Key == b.Key })
	return forgotten
}

// from returns the items from a key on, in order.
func (m *movedRecords) from(key shard.Key) []reconcile.Item {
	m.mu.Lock()
	defer m.mu.Unlock()
	first, _ := slices.BinarySearchFunc(m.sorted, reconcile.Item{Key: key}, byKey)
	return m.sorted[first:]
}

func (m *movedRecords) has(item reconcile.Item) bool {
	rest := m.from(item.Key)
	return len(rest) > 0 && rest[0] == item
}

// noteMoved remembers items that are about to be dropped, and forgets the old ones.
func (k *handoverKeeper) noteMoved(items []reconcile.Item) {
	for _, item := range k.moved.add(items) {
		k.r.index.Touch(item.Key)
	}
}

// summarised is what the summaries cover: the stored entries, and the moved records that none has replaced.
type summarised struct {
	stored reconcile.Set
	moved  *movedRecords
}

func (s summarised) Ascend(from, to reconcile.Key, f func(reconcile.Item) bool) error {
	moved, more := s.moved.from(from), true
	// upTo passes on the moved records before an item.
	upTo := func(next reconcile.Item) {
		for ; more && len(moved) > 0 && byKey(moved[0], next) < 0; moved = moved[1:] {
			more = f(moved[0])
		}
	}
	err := s.stored.Ascend(from, to, func(item reconcile.Item) bool {
		if upTo(item); len(moved) > 0 && moved[0].Key == item.Key {
			moved = moved[1:]
		}
		more = more && f(item)
		return more
	})
	if err != nil {
		return err
	}
	if upTo(reconcile.Item{Key: to}); more && len(moved) > 0 && moved[0].Key == to {
		f(moved[0])
	}
	return nil
}

// drainedThrough returns the last key of a handed-over range that holds a key, if comparisons may pass that range by.
//
// A peer that comes back with an old copy has a whole range of records that we have moved and forgotten. Fetched again,
// they would go round the holders faster than those drain them. With a whole lease from after the comparison began
// we have had every saved one. Under a loss that holds only of those after its date.
func (k *handoverKeeper) drainedThrough(key shard.Key, began time.Time) (last shard.Key, drained bool) {
	parent, last, drained := k.drainedBy(key)
	return last, drained && k.mayPassBy(parent, key, began)
}

// isDrained is drainedThrough for a verified entry, which may itself show that an emptied home is a true one.
func (k *handoverKeeper) isDrained(e *shard.Entry, began time.Time) bool {
	parent, _, drained := k.drainedBy(e.Key())
	if drained && showsHome(e) {
		k.sites.with(e.Shard.Home, func(one *site) { one.isHome = true })
	}
	return drained && parent == e.Shard && k.mayPassBy(parent, e.Key(), began)
}

// mayPassBy waits for the next renewal. If that needs the partner, its records may have been saved since the last.
func (k *handoverKeeper) mayPassBy(parent shard.Shard, from shard.Key, began time.Time) bool {
	for k.ownsPosition(parent) {
		role, since := k.r.RoleAt(parent.Position()), time.Since(began)
		if whole := role.lacksNoneFrom(from, parent); !whole || role.Age < since {
			return whole
		}
		if since > beat+2*restFor || !async.Sleep(k.r.ctx, restFor/2) {
			break
		}
	}
	return false
}

// lacksNoneFrom reports whether the role has had every saved record of a shard from a key on.
func (role Role) lacksNoneFrom(key shard.Key, in shard.Shard) bool {
	_, id := shard.SplitKey(key[:])
	return role.Copy.IsWhole() || in.Content() == shard.Posts && role.Copy.IsWholeFrom(id.Time())
}

func (k *handoverKeeper) drainedBy(key shard.Key) (parent shard.Shard, last shard.Key, drained bool) {
	at, id := shard.SplitKey(key[:])
	if k.r.RoleAt(at).Copy.Waits() || id.Compare(shard.Top()) > 0 {
		return parent, key, false
	}
	_ = k.r.Store.View(func(tx store.Reader) error { // a store that has failed keeps no copy either
		descend(tx, at, shard.Top().Next(), posting.LastAt(math.MaxUint64), func(named posting.ID, v shard.Value) bool {
			h, _ := shard.HandoverOf(named)
			parent = v.Shard(at)
			low, high := parent.Between(h.Range.Start, h.Range.Last())
			last = shard.KeyAt(at, slices.MinFunc([]posting.ID{high, shard.Top()}, posting.ID.Compare))
			drained = !h.IsClosure() && low.Compare(id) <= 0 && id.Compare(high) <= 0
			return !drained && id.Compare(high) <= 0
		})
		return nil
	})
	return parent, last, drained
}

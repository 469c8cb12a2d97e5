package replica

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/server/sieve"
)

// sizeCheckOdds makes one new entry in this many lead to a look at its shard's size.
const sizeCheckOdds = 64

// keep merges verified entries into the store, and returns once they are synced. Neighbours hear
// of a bulk copy as one changed span.
func (r *Replica) keep(entries []shard.Entry, bulk bool) error {
	return r.keepIf(entries, bulk, func(store.Writer) error { return nil })
}

// keepIf is keep, unless what comes first fails in the same transaction.
func (r *Replica) keepIf(entries []shard.Entry, bulk bool, first func(store.Writer) error) error {
	if len(entries) == 0 {
		return nil
	}
	var logged *batch
	var stamp uint32
	m, upkeep := merged{bulk: bulk, keys: make(map[uint64]shard.Key, len(entries))}, r.isUpkeep(entries)
	err := r.Store.Update(func(w store.Writer) (err error) {
		if upkeep {
			w.MarkUpkeep()
		}
		if err := first(w); err != nil {
			return err
		}
		for left := slices.Clip(entries); len(left) > 0; left = left[1:] {
			if err := r.merge(w, &left[0], &m); err != nil {
				return err
			}
			left = append(left, recalled(w, &left[0])...)
		}
		if len(m.keys) > 0 {
			logged = r.changes.begin(m.keys, bulk)
			stamp, err = r.stamps.add(w, stampGap)
		}
		return err
	})
	for _, key := range m.keys {
		r.index.Touch(key)
	}
	if logged != nil {
		r.changes.finish(logged, err == nil)
	}
	if len(m.keys) > 0 && (err != nil || !upkeep) {
		r.diskFull.Store(errors.Is(err, store.ErrFull))
	}
	if err != nil {
		return err
	}
	r.stamps.confirm(stamp)
	r.beginDuties(m.displaced)
	if m.owesCard {
		r.Courier.Wake()
	}
	for _, e := range m.fresh {
		r.noteKept(e, bulk)
		r.tipWatchers(e)
	}
	return nil
}

// merged is what one update has made of its entries.
type merged struct {
	bulk bool
	// fresh are those that it has stored, and keys has their keys by tag.
	fresh     []*shard.Entry
	keys      map[uint64]shard.Key
	displaced []*duty
	owesCard  bool
}

// merge stores what an entry and the version in the store come to.
func (r *Replica) merge(w store.Writer, e *shard.Entry, m *merged) error {
	key := e.Key()
	wins, rival, err := against(w.Get(store.Postings, key[:]), e)
	if err == nil && rival != nil {
		e, err = r.meet(w, e, rival, m)
	}
	if err != nil || !wins {
		return err
	}
	_, value := e.Encode()
	if !m.bulk || r.inheritsCards(e.Shard.Position()) {
		owed, err := r.oweCard(w, e)
		if err != nil {
			return err
		}
		m.owesCard = m.owesCard || owed
	}
	m.keys[shard.Tag(key, value.Sum())], m.fresh = key, append(m.fresh, e)
	return cmp.Or(w.Put(store.Postings, key[:], value), sieve.Forget(w, key))
}

// against reports whether an entry adds to the stored value under its key. rival is a different version stored there.
func against(stored shard.Value, e *shard.Entry) (wins bool, rival *posting.Record, err error) {
	if stored == nil || e.Record == nil || stored.Sum() == e.Record.Sum {
		return stored == nil, nil, nil
	}
	if rival, err = posting.Parse(stored.Record()); err != nil {
		return false, nil, err
	}
	if rival.Kind == posting.Claim && rival.Author != e.Record.Author {
		return false, nil, nil // it would free the rival's slot. Copies differ until both lapse.
	}
	return !rival.Supersedes(e.Record), rival, nil
}

func (r *Replica) noteKept(e *shard.Entry, bulk bool) {
	r.handovers.noteAtSite(e)
	switch {
	case e.Record == nil:
		r.handovers.noteHeld(e.Shard, e.Handover)
	case e.Record.Sum[0]%sizeCheckOdds == 0 && e.Shard.Content() != shard.Claims:
		r.handovers.tending.add(e.Shard, 0)
	case !bulk && len(r.handoversAt(e.Shard, e.Shard.OrderOf(e.Record.ID))) > 0:
		r.handovers.tending.add(e.Shard, 0)
	}
	if e.PostTerms() != nil && !bulk {
		r.Sample(e)
		r.handovers.noteWrite(e)
	}
}

// drop deletes entries that are still the given versions.
func (r *Replica) drop(items []reconcile.Item) error {
	err := r.Store.Update(func(w store.Writer) error {
		for _, item := range items {
			if stored := shard.Value(w.Get(store.Postings, item.Key[:])); stored != nil && stored.Sum() == item.Sum {
				if err := cmp.Or(w.Delete(store.Postings, item.Key[:]), sieve.Forget(w, item.Key)); err != nil {
					return err
				}
			}
		}
		return nil
	})
	for _, item := range items {
		r.index.Touch(item.Key)
	}
	return err
}

// stored returns a copy of the value under a key, or nil.
func (r *Replica) stored(key shard.Key) (shard.Value, error) {
	return store.Get(r.Store, store.Postings, key[:])
}

// ascend calls f for the entries at a position with low <= ID <= high, until it returns false.
func ascend(tx store.Reader, at ring.Position, low, high posting.ID, f func(posting.ID, shard.Value) bool) {
	from, to := shard.KeyAt(at, low), shard.KeyAt(at, high)
	tx.Ascend(store.Postings, from[:], to[:], func(k, v []byte) bool { return f(posting.ID(k[8:]), v) })
}

// descend is ascend from the other end.
func descend(tx store.Reader, at ring.Position, low, high posting.ID, f func(posting.ID, shard.Value) bool) {
	from, to := shard.KeyAt(at, low), shard.KeyAt(at, high)
	tx.Descend(store.Postings, from[:], to[:], func(k, v []byte) bool { return f(posting.ID(k[8:]), v) })
}

// descendShard is descend for the records of one shard, without any others that lie at its position.
func descendShard(tx store.Reader, s shard.Shard, low, high posting.ID, f func(posting.ID, shard.Value) bool) {
	at := s.Position()
	descend(tx, at, low, high, func(id posting.ID, v shard.Value) bool { return !s.Has(at, v) || f(id, v) })
}

// handovers returns those of a shard that overlap the orders first..last, latest end first. It leaves out closures.
func handovers(tx store.Reader, s shard.Shard, first, last uint64) (found []shard.Handover) {
	low := shard.HandoverID(shard.Handover{Range: shard.RangeAt(first, 64)})
	low[16] = 0
	descendShard(tx, s, low, posting.LastAt(math.MaxUint64), func(id posting.ID, _ shard.Value) bool {
		if h, _ := shard.HandoverOf(id); h.Range.Overlaps(first, last) && !h.IsClosure() {
			found = append(found, h)
		}
		return true
	})
	return found
}

// handoversAt returns a shard's hand-overs that contain an order, the one that takes new records first.
func (r *Replica) handoversAt(s shard.Shard, order uint64) []shard.Handover {
	return shard.Covering(r.handoversBetween(s, order, order), order)
}

func (r *Replica) handoversBetween(s shard.Shard, first, last uint64) []shard.Handover {
	return store.Peek(r.Store, func(tx store.Reader) []shard.Handover { return handovers(tx, s, first, last) })
}

// storedSet is the store as the reconcile package sees it.
type storedSet struct{ store.Store }

func (s storedSet) Ascend(from, to reconcile.Key, f func(reconcile.Item) bool) error {
	return s.View(func(tx store.Reader) error {
		tx.Ascend(store.Postings, from[:], to[:], func(k, v []byte) bool {
			return f(reconcile.Item{Key: reconcile.Key(k), Sum: shard.Value(v).SumUnder(k)})
		})
		return nil
	})
}

func lastKeyAt(at ring.Position) shard.Key { return shard.KeyAt(at, posting.LastAt(math.MaxUint64)) }

package search

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A search for profiles waits for the disk until showDeadline. A disk that is that slow means a busy
// device, on which the answer then takes long to get out.
const showDeadline = shallowDeadline + 100*time.Millisecond

// Seen returns the newest profile of a key that this peer has shown or made, or nil.
func (r *Reader) Seen(key posting.Key) (seen *posting.Record) {
	_ = r.Store.View(func(tx store.Reader) error { // See reports a store that has failed, before anything is shown
		seen = seenIn(tx, key)
		return nil
	})
	return seen
}

func seenIn(tx store.Reader, key posting.Key) *posting.Record {
	seen, err := posting.Parse(tx.Get(store.Profiles, key[:]))
	// Earlier releases could be led to store other kinds of record here.
	if err != nil || seen.Kind != posting.Profile {
		return nil
	}
	return seen
}

// seenAmong returns the seen profiles of the keys with some orders, the highest first.
func (r *Reader) seenAmong(orders []uint64) (seen []*posting.Record) {
	_ = r.Store.View(func(tx store.Reader) error { // a failure only has them sent again
		for _, order := range slices.Backward(slices.Sorted(slices.Values(orders))) {
			first, last := posting.FirstAt(order), posting.LastAt(order)
			tx.Ascend(store.Profiles, first[:], last[:], func(key, _ []byte) bool {
				if p := seenIn(tx, posting.Key(key)); p != nil {
					seen = append(seen, p)
				}
				return true
			})
		}
		return nil
	})
	return seen
}

func (r *Reader) newestSeen(p *posting.Record) *posting.Record {
	if p.Kind != posting.Profile {
		return p
	}
	newest := posting.Merge(p, r.Seen(p.Author))
	r.noteRename(p, newest)
	return newest
}

// See must come before any profile is shown. It returns each merged with what this peer
// has seen, once that is on disk, so that not even a crash lets a field go back.
func (r *Reader) See(profiles []*posting.Record) (newest []*posting.Record, err error) {
	var unseen []*posting.Record
	compare := func(tx store.Reader) error {
		newest, unseen = slices.Clone(profiles), nil
		for i, p := range profiles {
			seen := seenIn(tx, p.Author)
			if newest[i] = posting.Merge(seen, p); newest[i] != seen {
				unseen = append(unseen, newest[i])
			}
		}
		return nil
	}
	if err := r.Store.View(compare); err != nil || len(unseen) == 0 {
		return newest, err
	}
	err = r.Store.Update(func(w store.Writer) error {
		if len(profiles) == 1 && profiles[0].IsRemoval() {
			w.UseReserve() // a member can leave on a full disk
		}
		err := compare(w)
		for _, p := range unseen {
			if older := seenIn(w, p.Author); older != nil {
				r.noteRename(older, p)
			}
			if err == nil {
				err = w.Put(store.Profiles, p.Author[:], p.Raw)
			}
		}
		return err
	})
	return newest, err
}

// show is See for a search that began at start. If the disk is full or slow, it returns only the
// versions that were on it already, and false. isWhole says that the answer will not be flagged otherwise.
func (r *Reader) show(start time.Time, profiles []*posting.Record, isWhole bool) (shown []*posting.Record, all bool) {
	if !isWhole {
		if safe := r.unforgotten(profiles); len(safe) < len(profiles) {
			shown, _ = r.show(start, safe, true)
			return shown, false
		}
	}
	all = true
	for _, p := range profiles {
		seen := r.Seen(p.Author)
		if seen != nil {
			shown = append(shown, seen)
		}
		all = all && posting.Merge(seen, p) == seen
	}
	if all {
		return shown, all
	}
	synced := make(chan []*posting.Record, 1)
	r.workers.TryGo(func() { // or else the wait below has ended
		if newest, err := r.See(profiles); err == nil {
			synced <- newest
		}
		close(synced)
	})
	within, cancel := r.searchEnd(start.Add(showDeadline)).bound(r.ctx)
	defer cancel()
	select {
	case newest, ok := <-synced:
		if ok {
			return newest, true
		}
	case <-within.Done():
	}
	return shown, false
}

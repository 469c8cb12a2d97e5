package search

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// familiarity is how well the member knows a key. Having been listed in a search for people is
// nothing, or every copy of a name would be familiar after one.
type familiarity uint8

const (
	// met: its profile was asked for, as an app does for the author of a post, or it alone had a name that was searched for.
	met familiarity = 1 + iota
	// chosen: its posts were searched.
	chosen
)

const (
	// maxMet bounds the keys of each familiarity. Past it, the older half are forgotten.
	maxMet = 8192
	// mostWalked bounds those that a search for people looks through, while too many are still to be forgotten.
	mostWalked = 3 * maxMet
)

// An acquaintance is kept in store.Meta under its key: familiarity (1) | when it was first met (8).
type acquaintance struct {
	key   posting.Key
	level familiarity
	since uint64
}

func familiarKey(key posting.Key) []byte { return append([]byte(metakey.FamiliarPrefix), key[:]...) }

func acquaintanceOf(key posting.Key, value []byte) acquaintance {
	if len(value) != 1+8 {
		return acquaintance{key: key}
	}
	return acquaintance{key, familiarity(value[0]), binary.BigEndian.Uint64(value[1:])}
}

// acquaint notes that the member knows some keys at least so well, and returns a channel that is
// closed once that is on disk. A failure is dropped, since it costs only a place in a list.
func (r *Reader) acquaint(level familiarity, keys ...posting.Key) <-chan struct{} {
	var raised []acquaintance
	compare := func(tx store.Reader) error {
		raised = nil
		for _, key := range keys {
			if a := acquaintanceOf(key, tx.Get(store.Meta, familiarKey(key))); a.level < level {
				raised = append(raised, acquaintance{key, level, cmp.Or(a.since, posting.OrderAt(r.Verifier.Now()))})
			}
		}
		return nil
	}
	done := make(chan struct{})
	if r.Store.View(compare) != nil || len(raised) == 0 || !r.workers.Enter() {
		close(done)
		return done
	}
	go func() {
		defer r.workers.Leave()
		defer close(done)
		_ = r.Store.Update(func(w store.Writer) error {
			err := compare(w)
			for _, a := range raised {
				err = cmp.Or(err, w.Put(store.Meta, familiarKey(a.key), binary.BigEndian.AppendUint64([]byte{byte(a.level)}, a.since)))
			}
			return err
		})
		if r.newlyMet.Add(int64(len(raised))) > maxMet/2 {
			r.newlyMet.Store(0)
			r.forgetOldest()
		}
	}()
	return done
}

// eachAcquaintance stops when visit returns false.
func eachAcquaintance(tx store.Reader, visit func(acquaintance) bool) {
	last := posting.Key(bytes.Repeat([]byte{0xff}, len(posting.Key{})))
	tx.Ascend(store.Meta, familiarKey(posting.Key{}), familiarKey(last), func(k, v []byte) bool {
		return visit(acquaintanceOf(posting.Key(k[len(k)-len(last):]), v))
	})
}

// acquaintances returns the familiar keys, and of their last seen profiles those that match.
func (r *Reader) acquaintances(match func(*posting.Record) bool) (all map[posting.Key]acquaintance, matching []*posting.Record) {
	all = map[posting.Key]acquaintance{}
	counts := map[familiarity]int{}
	_ = r.Store.View(func(tx store.Reader) error { // See reports a store that has failed
		eachAcquaintance(tx, func(a acquaintance) bool {
			all[a.key] = a
			counts[a.level]++
			if seen := seenIn(tx, a.key); seen != nil && match(seen) {
				matching = append(matching, seen)
			}
			return len(all) < mostWalked
		})
		return nil
	})
	if max(counts[met], counts[chosen]) > maxMet {
		r.forgetOldest()
	}
	return all, matching
}

// forgetOldest keeps half of maxMet of each familiarity that has more than that. It works in the background, one run at a time.
func (r *Reader) forgetOldest() {
	if r.forgetting.Swap(true) {
		return
	}
	r.workers.TryGo(func() {
		defer r.forgetting.Store(false)
		levels := map[familiarity][]acquaintance{}
		_ = r.Store.View(func(tx store.Reader) error { // the next search tries again
			eachAcquaintance(tx, func(a acquaintance) bool {
				levels[a.level] = append(levels[a.level], a)
				return true
			})
			return nil
		})
		for _, all := range levels {
			if len(all) <= maxMet {
				continue
			}
			slices.SortFunc(all, func(a, b acquaintance) int { return cmp.Compare(a.since, b.since) })
			for old := range slices.Chunk(all[:len(all)-maxMet/2], maxMet) {
				if r.ctx.Err() == nil {
					r.forget(old)
				}
			}
		}
	})
}

func (r *Reader) forget(old []acquaintance) {
	_ = r.Store.Update(func(w store.Writer) (err error) { // the next search tries again
		for _, a := range old {
			if acquaintanceOf(a.key, w.Get(store.Meta, familiarKey(a.key))) == a {
				err = cmp.Or(err, w.Delete(store.Meta, familiarKey(a.key)))
			}
		}
		return err
	})
}

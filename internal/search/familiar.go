package search

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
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

// maxMet bounds the keys that each search for people looks through. Past it, the older half are forgotten.
const maxMet = 8192

// An acquaintance is kept in store.Meta under its key: familiarity (1) | when it was first met (8).
type acquaintance struct {
	key   posting.Key
	level familiarity
	since uint64
}

func familiarKey(key posting.Key) []byte { return append([]byte("familiar/"), key[:]...) }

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
	if r.Store.View(compare) != nil || len(raised) == 0 || r.ctx.Err() != nil {
		close(done)
		return done
	}
	r.workers.Go(func() {
		defer close(done)
		_ = r.Store.Update(func(w store.Writer) error {
			err := compare(w)
			for _, a := range raised {
				err = cmp.Or(err, w.Put(store.Meta, familiarKey(a.key), binary.BigEndian.AppendUint64([]byte{byte(a.level)}, a.since)))
			}
			return err
		})
	})
	return done
}

// acquaintances returns the familiar keys, and of their last seen profiles those that match.
func (r *Reader) acquaintances(match func(*posting.Record) bool) (all map[posting.Key]acquaintance, matching []*posting.Record) {
	all = map[posting.Key]acquaintance{}
	var merelyMet []acquaintance
	_ = r.Store.View(func(tx store.Reader) error { // See reports a store that has failed
		last := posting.Key(bytes.Repeat([]byte{0xff}, len(posting.Key{})))
		tx.Ascend(store.Meta, familiarKey(posting.Key{}), familiarKey(last), func(k, v []byte) bool {
			a := acquaintanceOf(posting.Key(k[len(k)-len(last):]), v)
			if all[a.key] = a; a.level == met {
				merelyMet = append(merelyMet, a)
			}
			if seen := seenIn(tx, a.key); seen != nil && match(seen) {
				matching = append(matching, seen)
			}
			return true
		})
		return nil
	})
	if len(merelyMet) > maxMet && r.ctx.Err() == nil {
		slices.SortFunc(merelyMet, func(a, b acquaintance) int { return cmp.Compare(a.since, b.since) })
		r.workers.Go(func() { r.forget(merelyMet[:len(merelyMet)-maxMet/2]) })
	}
	return all, matching
}

func (r *Reader) forget(old []acquaintance) {
	_ = r.Store.Update(func(w store.Writer) (err error) { // the next search tries again
		for _, a := range old {
			if acquaintanceOf(a.key, w.Get(store.Meta, familiarKey(a.key))).level == met {
				err = cmp.Or(err, w.Delete(store.Meta, familiarKey(a.key)))
			}
		}
		return err
	})
}

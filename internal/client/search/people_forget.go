package search

import (
	"cmp"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A gateway cannot keep every profile that its callers make it see. It forgets only versions that have had the time to
// reach all of their holders, so a whole answer has those or later ones. A flagged answer may have an earlier one, and
// from then on shows only the people whom it remembers.

// ForgetSeen erases those of some versions that are still the newest seen.
func (r *Reader) ForgetSeen(versions []*posting.Record) {
	const perCommit = 1000
	for some := range slices.Chunk(versions, perCommit) {
		_ = store.UpdateFromReserve(r.Store, func(w store.Writer) error { // or else the next call does
			err := w.Put(store.Meta, []byte(metakey.ProfilesForgotten), []byte{1})
			for _, p := range some {
				if seen := seenIn(w, p.Author); seen == nil || seen.Sum == p.Sum {
					err = cmp.Or(err, w.Delete(store.Profiles, p.Author[:]))
				}
			}
			return err
		})
	}
}

// unforgotten returns the profiles of a flagged answer that cannot be older than one that was shown.
func (r *Reader) unforgotten(profiles []*posting.Record) []*posting.Record {
	return store.Peek(r.Store, func(tx store.Reader) []*posting.Record {
		if tx.Get(store.Meta, []byte(metakey.ProfilesForgotten)) == nil {
			return profiles
		}
		return without(profiles, func(p *posting.Record) bool { return seenIn(tx, p.Author) == nil })
	})
}

package publish

import (
	"slices"

	"github.com/murmur-search/murmur/internal/metakey"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
)

// A cutoff cannot be taken off the network, so the peer that has cancelled or ended its purge tells replicas to pass it over:
//
//	"lifted/" | the author's key | the cutoff's ID  →  nothing

// LiftedPrefix begins the keys of an author's lifted cutoffs in store.Meta.
func LiftedPrefix(author posting.Key) []byte {
	return append([]byte(metakey.LiftedPrefix), author[:]...)
}

// Lift notes, as part of an update, that a cutoff is to stop none of this peer's posts.
func Lift(w store.Writer, author posting.Key, cutoff posting.ID) error {
	return w.Put(store.Meta, append(LiftedPrefix(author), cutoff[:]...), nil)
}

// liftedFor returns the lifted cutoffs that would stop a post which was accepted at some time.
func (p *Publisher) liftedFor(author posting.Key, post posting.ID, accepted int64) (lifted []posting.ID) {
	if accepted == 0 {
		return nil
	}
	prefix := LiftedPrefix(author)
	_ = p.Store.View(func(tx store.Reader) error { // a failed store cannot record the post's end either
		tx.Ascend(store.Meta, slices.Concat(prefix, post[:]), append(prefix, 0xff), func(key, _ []byte) bool {
			if cutoff := posting.ID(key[len(prefix):]); cutoff.CutsOff(post, accepted) {
				lifted = append(lifted, cutoff)
			}
			return true
		})
		return nil
	})
	return lifted
}

package publish

import (
	"encoding/binary"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A peer keeps the highest number that it has heard of each author's cutoffs. It tells replicas to pass over those of
// its own purges, which deal with its posts themselves, and may be cancelled:
//
//	"heard/" | the author's key  →  the number (8)
//	"lifted/" | the author's key | the cutoff's ID  →  nothing

func heardKey(author posting.Key) []byte { return append([]byte(metakey.HeardPrefix), author[:]...) }

func heardIn(tx store.Reader, author posting.Key) uint64 {
	if number := tx.Get(store.Meta, heardKey(author)); len(number) == 8 {
		return binary.BigEndian.Uint64(number)
	}
	return 0
}

func (p *Publisher) heard(author posting.Key) uint64 {
	return store.Peek(p.Store, func(tx store.Reader) uint64 { return heardIn(tx, author) })
}

func (p *Publisher) hear(cutoff *posting.Record) {
	if cutoff.ID.Number() <= p.heard(cutoff.Author) {
		return
	}
	_ = p.Store.Update(func(w store.Writer) error { // too low a number can only cost a question
		number := max(cutoff.ID.Number(), heardIn(w, cutoff.Author))
		return w.Put(store.Meta, heardKey(cutoff.Author), binary.BigEndian.AppendUint64(nil, number))
	})
}

// PrefixesOf returns the beginnings of the keys in store.Meta that are about an author's writes.
func PrefixesOf(author posting.Key) [][]byte {
	tag := posting.CutoffID(author, 0, 0).Author()
	return [][]byte{
		heardKey(author), knownKey(author), liftedPrefix(author), redatedPrefix(tag), FormerNamesPrefix(author),
	}
}

func liftedPrefix(author posting.Key) []byte {
	return append([]byte(metakey.LiftedPrefix), author[:]...)
}

// Lift notes, as part of an update, that a cutoff is to stop none of this peer's posts.
func Lift(w store.Writer, author posting.Key, cutoff posting.ID) error {
	return w.Put(store.Meta, append(liftedPrefix(author), cutoff[:]...), nil)
}

// liftedFor returns the lifted cutoffs that would hold a post back.
func (p *Publisher) liftedFor(author posting.Key, post posting.ID, unheard uint64) []posting.ID {
	prefix := liftedPrefix(author)
	return store.Peek(p.Store, func(tx store.Reader) (lifted []posting.ID) {
		for key := range store.Under(tx, store.Meta, prefix) {
			if cutoff := posting.ID(key[len(prefix):]); cutoff.CutsOff(post, unheard) {
				lifted = append(lifted, cutoff)
			}
		}
		return lifted
	})
}

package publish

import (
	"encoding/binary"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A rename leaves the whole new profile in the shards of the old names, and no later version goes there.
// So that a removal does, the device notes each of them as the key
//
//	"former/" | author (32) | the shard's position (8)

// FormerNamesPrefix begins the keys of an author's notes in the Meta table.
func FormerNamesPrefix(author posting.Key) []byte {
	return append([]byte(metakey.FormerNamePrefix), author[:]...)
}

func formerKey(author posting.Key, home ring.Position) []byte {
	return binary.BigEndian.AppendUint64(FormerNamesPrefix(author), uint64(home))
}

// noteFormerNames is part of the update that keeps a profile's task.
func noteFormerNames(w store.Writer, t *task) error {
	for _, raw := range t.Former {
		former, err := posting.Parse(raw)
		if err != nil || former.Kind != posting.Profile || t.isDuty() {
			continue
		}
		for _, term := range shard.TermsOf(former) {
			if key := formerKey(former.Author, term.Shard.Home); w.Get(store.Meta, key) == nil {
				if err := w.Put(store.Meta, key, []byte{1}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// formerNames returns the shards that are noted for an author.
func (p *Publisher) formerNames(author posting.Key) (terms []shard.Term) {
	first := formerKey(author, 0)
	_ = p.Store.View(func(tx store.Reader) error { // a failed store also fails the write
		tx.Ascend(store.Meta, first, formerKey(author, ^ring.Position(0)), func(key, _ []byte) bool {
			terms = append(terms, shard.Term{Shard: shard.Shard{Home: ring.Position(binary.BigEndian.Uint64(key[len(first)-8:]))}})
			return true
		})
		return nil
	})
	return terms
}

// forgetFormerNames is part of the update that ends a removal, which has reached these shards.
func forgetFormerNames(w store.Writer, author posting.Key, reached []*delivery) error {
	for _, d := range reached {
		if err := w.Delete(store.Meta, formerKey(author, d.term.Shard.Home)); err != nil {
			return err
		}
	}
	return nil
}

package publish

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A peer keeps the highest number that it has heard of each author's cutoffs, and the author's purges:
//
//	"heard/" | the author's key  →  the number (8)
//	"purged/" | the author's key | the purge's ID  →  nothing

func keyOf(prefix string, author posting.Key) []byte { return append([]byte(prefix), author[:]...) }

func heardIn(tx store.Reader, author posting.Key) uint64 {
	if number := tx.Get(store.Meta, keyOf(metakey.HeardPrefix, author)); len(number) == 8 {
		return binary.BigEndian.Uint64(number)
	}
	return 0
}

func (p *Publisher) heard(author posting.Key) uint64 {
	return store.Peek(p.Store, func(tx store.Reader) uint64 { return heardIn(tx, author) })
}

// NoteHeard notes, as part of an update, that the author's posts from now on come after the cutoffs up to a number.
func NoteHeard(w store.Writer, author posting.Key, number uint64) error {
	if number <= heardIn(w, author) {
		return nil
	}
	return w.Put(store.Meta, keyOf(metakey.HeardPrefix, author), binary.BigEndian.AppendUint64(nil, number))
}

// Hear takes in one of an author's recalls. Failing to can only cost a question.
func (p *Publisher) Hear(recall *posting.Record) {
	id, author := recall.ID, recall.Author
	isNewPurge := id.Until() > 0 && !slices.Contains(p.purgesOf(author), id)
	if !isNewPurge && id.Number() <= p.heard(author) {
		return
	}
	_ = p.Store.Update(func(w store.Writer) (err error) {
		if isNewPurge {
			err = w.Put(store.Meta, append(keyOf(metakey.PurgedPrefix, author), id[:]...), nil)
		}
		return cmp.Or(err, NoteHeard(w, author, id.Number()))
	})
}

// EpochAt returns the epoch in which a post of some date passes the purges that this peer has heard of. It is 0 for a
// date that none covers, so a draft has the same ID on every device for as long as its post is not purged.
func (p *Publisher) EpochAt(author posting.Key, date time.Time) (epoch uint16) {
	for _, purge := range p.purgesOf(author) {
		if posting.OrderAt(date) < purge.Until() {
			epoch = max(epoch, purge.PurgeEpoch())
		}
	}
	return epoch
}

// IsPurged reports whether this peer has heard of a purge that deletes a post. One that has only begun does not.
func (p *Publisher) IsPurged(author posting.Key, post posting.ID) bool {
	return slices.ContainsFunc(p.purgesOf(author), func(purge posting.ID) bool { return purge.Purges(post) })
}

// HasPurgeOf is IsPurged for a post that the network has, and that may be exempt.
func (p *Publisher) HasPurgeOf(post *posting.Record) bool {
	deletes := func(purge posting.ID) bool { return purge.Purges(post.ID) && !post.IsExemptFrom(purge) }
	return slices.ContainsFunc(p.purgesOf(post.Author), deletes)
}

func (p *Publisher) purgesOf(author posting.Key) []posting.ID {
	prefix := keyOf(metakey.PurgedPrefix, author)
	return store.Peek(p.Store, func(tx store.Reader) (purges []posting.ID) {
		for key := range store.Under(tx, store.Meta, prefix) {
			purges = append(purges, posting.ID(key[len(prefix):]))
		}
		return purges
	})
}

// PrefixesOf returns the beginnings of the keys in store.Meta that are about an author's writes.
func PrefixesOf(author posting.Key) [][]byte {
	return [][]byte{
		keyOf(metakey.HeardPrefix, author), keyOf(metakey.PurgedPrefix, author), keyOf(metakey.LiftedPrefix, author),
		knownKey(author), successorPrefix(author.Tag()), FormerNamesPrefix(author),
	}
}

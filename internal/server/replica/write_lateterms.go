package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Earlier releases gave a post fewer terms. In its author's shard, a post that may still lack some has a note,
// which goes with every copy of it. Whoever has the note takes the post to those terms.

// MarkLateTermsNoted is part of the update that makes a new peer.
func MarkLateTermsNoted(w store.Writer) error {
	return w.Put(store.Meta, []byte(metakey.LateTermsNoted), []byte{})
}

func areLateTermsNoted(tx store.Reader) bool {
	return tx.Get(store.Meta, []byte(metakey.LateTermsNoted)) != nil
}

func hasLateTerms(e *shard.Entry) bool { return e.IsAtAuthor() && len(shard.LateTermsOf(e.Record)) > 0 }

func lateNote(entry shard.Key) []byte { return append([]byte(metakey.LatePrefix), entry[:]...) }

func hasLateNote(tx store.Reader, entry shard.Key) bool {
	return tx.Get(store.Meta, lateNote(entry)) != nil
}

// The note of a post that was here at the upgrade has a byte, and that of a copy has none.
func putLateNote(w store.Writer, note []byte) error    { return w.Put(store.Meta, note, []byte{}) }
func putOwnLateNote(w store.Writer, note []byte) error { return w.Put(store.Meta, note, []byte{1}) }

func eraseLateNote(w store.Writer, note []byte) error { return w.Delete(store.Meta, note) }

func (r *Replica) changeLateNotes(entries []shard.Key, change func(w store.Writer, note []byte) error) error {
	for batch := range slices.Chunk(entries, dropBatch) {
		err := r.Store.Update(func(w store.Writer) (err error) {
			for _, entry := range batch {
				err = cmp.Or(err, change(w, lateNote(entry)))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// putLateNotes is part of the update that keeps copies for which their sender does not vouch.
func putLateNotes(w store.Writer, entries []shard.Entry) (err error) {
	for i := range entries {
		if e := &entries[i]; hasLateTerms(e) && !hasLateNote(w, e.Key()) {
			err = cmp.Or(err, putLateNote(w, lateNote(e.Key())))
		}
	}
	return err
}

// noteOldPosts goes through a store of an earlier release, once.
func (r *Replica) noteOldPosts() error {
	if store.Peek(r.Store, areLateTermsNoted) {
		return nil
	}
	old, err := store.Read(r.Store, func(tx store.Reader) (old []shard.Key) {
		tx.Ascend(store.Postings, nil, nil, func(key, value []byte) bool {
			if e, err := shard.Decode(key, value); err == nil && hasLateTerms(&e) {
				old = append(old, e.Key())
			}
			return true
		})
		return old
	})
	if err := cmp.Or(err, r.changeLateNotes(old, putOwnLateNote)); err != nil {
		return err
	}
	return r.Store.Update(MarkLateTermsNoted)
}

func lateNotesIn(tx store.Reader) (entries []shard.Key) {
	for note := range store.Under(tx, store.Meta, []byte(metakey.LatePrefix)) {
		entries = append(entries, shard.Key(note[len(metakey.LatePrefix):]))
	}
	return entries
}

func ownLateNotesIn(tx store.Reader) []shard.Key {
	isOfCopy := func(entry shard.Key) bool { return len(tx.Get(store.Meta, lateNote(entry))) == 0 }
	return slices.DeleteFunc(lateNotesIn(tx), isOfCopy)
}

// addLateTerms works the notes off, as they come.
func (r *Replica) addLateTerms() {
	for r.noteOldPosts() != nil {
		if !async.Sleep(r.ctx, time.Minute) { // the disk may have room by then
			return
		}
	}
	r.workers.Go(r.flagLateTerms)
	for r.ctx.Err() == nil {
		if left := store.Peek(r.Store, lateNotesIn); len(left) > 0 {
			_ = r.changeLateNotes(r.Courier.Respell(r.ctx, left), eraseLateNote) // or else they are looked at again
		} else {
			async.Await(r.ctx, r.lateNoted)
		}
	}
}

package publish

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/murmur-search/murmur/internal/metakey"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

// Writes must go on while an author's shard is in doubt, so a post can miss a cutoff. It is noted, and held against the recalls once they are whole:
//
//	"unchecked/" | the post's ID  →  when it was accepted, in microseconds since 1970 (8)
const uncheckedPrefix = metakey.UncheckedPrefix

func uncheckedKey(id posting.ID) []byte { return append([]byte(uncheckedPrefix), id[:]...) }

// isUnchecked reports whether the job ends with a post that may have missed a cutoff, and that this peer could delete.
func (j *job) isUnchecked() bool {
	_, signs := j.secretOf(j.record.Author)
	return j.Unchecked && signs && !j.cutOff && posting.KindOf(j.Record) == posting.Post && j.Shared(j.record.Author)
}

func noteUnchecked(w store.Writer, id posting.ID, accepted int64) error {
	return w.Put(store.Meta, uncheckedKey(id), binary.BigEndian.AppendUint64(nil, uint64(accepted)))
}

// uncheckedPosts returns when each of an author's was accepted.
func (p *Publisher) uncheckedPosts(author posting.Key) (posts map[posting.ID]int64) {
	_ = p.Store.View(func(tx store.Reader) error { // a failed store could keep no delete
		posts = uncheckedIn(tx, author)
		return nil
	})
	return posts
}

func uncheckedIn(tx store.Reader, author posting.Key) map[posting.ID]int64 {
	posts := map[posting.ID]int64{}
	tx.Ascend(store.Meta, []byte(uncheckedPrefix), []byte(uncheckedPrefix+"\xff"), func(key, value []byte) bool {
		if id := posting.ID(key[len(uncheckedPrefix):]); id.By(author) {
			posts[id] = int64(binary.BigEndian.Uint64(value))
		}
		return true
	})
	return posts
}

// ForgetUnchecked erases an author's notes as part of an update.
func ForgetUnchecked(w store.Writer, author posting.Key) error {
	return eraseUnchecked(w, uncheckedIn(w, author))
}

func eraseUnchecked(w store.Writer, posts map[posting.ID]int64) (err error) {
	for id := range posts {
		err = errors.Join(err, w.Delete(store.Meta, uncheckedKey(id)))
	}
	return err
}

// deletePurged deletes those of some unchecked posts that a purge covers. One that has not ended may have been cancelled, so it deletes nothing.
func (p *Publisher) deletePurged(ctx context.Context, author posting.Key, posts map[posting.ID]int64, recalls []*posting.Record) (err error) {
	signer, ok := p.secretOf(author)
	held := map[posting.ID]bool{}
	for _, recall := range recalls {
		held[recall.ID] = true
	}
	for id, accepted := range posts {
		asked := wire.Admit{Accepted: accepted, Lifted: p.liftedFor(author, id, accepted)}
		covers := func(cutoff *posting.Record) bool { return asked.Heeds(cutoff.ID, id) && held[cutoff.ID.Sequel()] }
		if !ok || !slices.ContainsFunc(recalls, covers) {
			continue
		}
		tombstone, failure := signer.Tombstone(id)
		if failure == nil {
			_, failure = p.DeleteInBulk(ctx, tombstone)
		}
		err = errors.Join(err, failure)
	}
	return err
}

func (p *Publisher) noteChecked(posts map[posting.ID]int64) error {
	if len(posts) == 0 {
		return nil
	}
	return p.Store.Update(func(w store.Writer) error { return eraseUnchecked(w, posts) })
}

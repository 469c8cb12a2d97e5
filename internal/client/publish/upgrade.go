package publish

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// This file brings what earlier releases have stored up to date.

// A store of version 3 may have notes of posts that were saved while their author's shard was flagged. Each is held
// against the cutoffs of that time once the recalls are whole. No new ones are made.
//
//	"unchecked/" | the post's ID  →  when it was accepted, in microseconds since 1970 (8)
const uncheckedPrefix = metakey.UncheckedPrefix

func uncheckedKey(id posting.ID) []byte { return append([]byte(uncheckedPrefix), id[:]...) }

// uncheckedPosts returns when each of an author's was accepted.
func (p *Publisher) uncheckedPosts(author posting.Key) map[posting.ID]uint64 {
	return store.Peek(p.Store, func(tx store.Reader) map[posting.ID]uint64 { return uncheckedIn(tx, author) })
}

func uncheckedIn(tx store.Reader, author posting.Key) map[posting.ID]uint64 {
	posts := map[posting.ID]uint64{}
	tx.Ascend(store.Meta, []byte(uncheckedPrefix), []byte(uncheckedPrefix+"\xff"), func(key, value []byte) bool {
		if id := posting.ID(key[len(uncheckedPrefix):]); id.By(author) {
			posts[id] = binary.BigEndian.Uint64(value)
		}
		return true
	})
	return posts
}

// ForgetUnchecked erases an author's notes as part of an update.
func ForgetUnchecked(w store.Writer, author posting.Key) error {
	return eraseUnchecked(w, uncheckedIn(w, author))
}

func eraseUnchecked(w store.Writer, posts map[posting.ID]uint64) (err error) {
	for id := range posts {
		err = errors.Join(err, w.Delete(store.Meta, uncheckedKey(id)))
	}
	return err
}

// deletePurged deletes those of some unchecked posts that a purge covers.
// One that has not ended may have been cancelled, so it deletes nothing.
func (p *Publisher) deletePurged(
	ctx context.Context, author posting.Key, posts map[posting.ID]uint64, recalls []*posting.Record,
) (err error) {
	signer, ok := p.secretOf(author)
	held := map[posting.ID]bool{}
	for _, recall := range recalls {
		held[recall.ID] = true
	}
	for id, accepted := range posts {
		covers := func(cutoff *posting.Record) bool {
			// Such a cutoff's number is its time, and a second, one lower, says that its purge has ended.
			ended := held[posting.EarlierCutoffID(author, cutoff.ID.Order(), cutoff.ID.Number()-1)]
			return ended && !p.wasOwn(cutoff) && cutoff.ID.CutsOff(id, accepted)
		}
		if !ok || !slices.ContainsFunc(recalls, covers) {
			continue
		}
		tombstone, failure := signer.Tombstone(id)
		if failure == nil {
			_, failure = p.DeleteInBulk(ctx, tombstone, nil)
		}
		err = errors.Join(err, failure)
	}
	return err
}

// wasOwn reports whether an earlier release's cutoff is that of a purge on this peer, which saw to its posts itself.
func (p *Publisher) wasOwn(cutoff *posting.Record) bool {
	key := append(keyOf(metakey.LiftedPrefix, cutoff.Author), cutoff.ID[:]...)
	return store.Peek(p.Store, func(tx store.Reader) (found bool) {
		for range store.Under(tx, store.Meta, key) { // its value is empty
			found = true
		}
		return found
	})
}

func (p *Publisher) noteChecked(posts map[posting.ID]uint64) error {
	if len(posts) == 0 {
		return nil
	}
	return p.Store.Update(func(w store.Writer) error { return eraseUnchecked(w, posts) })
}

// firstTask is a task as the first release stored it.
// Its admission is left behind, which may cost a post a second slot.
type firstTask struct {
	_          struct{} `cbor:",toarray"`
	Record     []byte
	Former     [][]byte
	Slot       posting.Slot
	Admitted   bool
	Admission  cbor.RawMessage
	Unfinished bool
	Pause      time.Duration
}

func decodeFirstTask(encoded []byte) (task, error) {
	var old firstTask
	err := cbor.Unmarshal(encoded, &old)
	return task{
		Record: old.Record, Former: old.Former, Slot: old.Slot, Admitted: old.Admitted, Sent: old.Admitted,
		Unfinished: old.Unfinished, Pause: old.Pause,
	}, err
}

// upgrade holds a task that a store of version 3 held, and an earlier release's part of a list of mutes.
// That release told of a list's withdrawal by a note, which nothing reads any more.
func (t *task) upgrade(record *posting.Record) {
	t.Caution.Copied = t.Caution.Copied || t.Unconfirmed || !t.Upgraded && record.IsSetRecord()
	t.Unconfirmed, t.Inherited = false, t.Inherited || !t.Upgraded
}

// upgradeReplaced makes a task of what earlier releases kept of the one that a tombstone replaced.
func (t *task) upgradeReplaced(encoded []byte) {
	if !t.Unfinished || t.Adopted || len(t.Replaced) > 0 || len(t.Former) == 0 {
		return
	}
	var old struct {
		Accepted int64   `cbor:"19,keyasint"`
		Caution  caution `cbor:"23,keyasint"`
	}
	_ = cbor.Unmarshal(encoded, &old) // the first release's tasks have neither
	post, err := posting.Parse(t.Former[0])
	if err != nil {
		return
	}
	sent := t.Admitted || t.Admission != nil
	t.Replaced = []keyedTask{{Key: taskKey(post.ID, post.Sum), Task: task{
		Record: post.Raw, Former: t.Former[1:], Slot: t.Slot, Admitted: sent, Sent: sent, Admission: t.Admission,
		Accepted: cmp.Or(old.Accepted, t.Accepted), Offline: true, Guessed: post.IsEdit(), Caution: old.Caution,
	}}}
}

// awaitsNewParts reports whether the job is an earlier release's delete of a part of a list, while a new part is in the
// outbox. That release unmuted a key by copying the rest of its part, so the delete alone would take those off too.
func (j *job) awaitsNewParts() bool {
	if !j.Inherited || j.Sent || j.Unfinished || j.isDuty() || j.subject.Kind != posting.Tombstone || len(j.Former) == 0 {
		return false
	}
	old, err := posting.Parse(j.Former[0])
	if err != nil || !old.IsSetRecord() || j.Barred(old) != nil {
		return false
	}
	pending := false
	err = j.ownTasks(nil, func(_ []byte, t task, part *posting.Record) bool {
		pending = t.Inherited && part.Author == old.Author && part.IsSetRecord()
		return !pending
	})
	if !pending {
		return err != nil
	}
	withdrawn, err := j.Withdrawn(j.ctx, old)
	return err != nil || !withdrawn
}

// respelledAtOnce bounds the posts that a restart may make a peer look at again.
const respelledAtOnce = 512

// Respell makes one try at writing some stored posts to their late terms, and returns those that need no other.
func (p *Publisher) Respell(ctx context.Context, entries []shard.Key) (done []shard.Key) {
	var tried []holding
	// Each holder has its own order, so they share the work.
	for _, i := range p.Rand.Perm(len(entries))[:min(len(entries), respelledAtOnce)] {
		tried = append(tried, holding{key: entries[i]})
	}
	completed, _ := p.completeEach(ctx, tried, withLateTerms)
	for _, h := range completed {
		done = append(done, h.key)
	}
	return done
}

func withLateTerms(r *posting.Record) []shard.Term {
	return append([]shard.Term{shard.From(r.Author, shard.Posts)}, shard.LateTermsOf(r)...)
}

// SortBySpelling tells the stored posts that are saved under their late terms from those that may not be.
func (p *Publisher) SortBySpelling(ctx context.Context, entries []shard.Key) (saved, lacking []shard.Key) {
	return sortOut(ctx, entries, func(key shard.Key) bool {
		return ctx.Err() == nil && p.isComplete(ctx, holding{key: key}, withLateTerms)
	})
}

package publish

import (
	"errors"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/source"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// An import cannot see a delete that is pending on another device, and may publish a later edit of that post
// meanwhile. So a delete that has had to wait looks for such edits before it ends.

// followUp is for the other versions that imports have made of a deleted post.
func (j *job) followUp() error {
	return errors.Join(j.deleteLaterEdits(), j.editSuccessor(), j.deleteTwins())
}

// deleteLaterEdits puts their deletes in the outbox. One that may be another post's edit is held for the member.
func (j *job) deleteLaterEdits() error {
	signer, signs := j.secretOf(j.record.Author)
	if j.record.Kind != posting.Tombstone || !j.Asked || !signs || j.age() < patience {
		return nil
	}
	var deleted *posting.Record
	if len(j.Former) > 0 {
		deleted, _ = posting.Parse(j.Former[0]) // or else it is unknown
	}
	var mark source.Mark
	marked := false
	if deleted != nil {
		mark, marked = source.Parse(deleted.Payload)
	}
	if !marked && j.record.ID.Order()%1000 != 0 { // no source gives a time in microseconds
		return nil
	}
	posts, whole := j.PostsAt(j.ctx, j.record.Author, j.record.ID.Time())
	if marked && !whole {
		return errAgain
	}
	for _, post := range posts {
		its, isImported := source.Parse(post.Payload)
		_, madeHere := j.kept(post.ID) // so that the member, or the import that replaces the post, knew of it
		if !isImported || its.Edited <= mark.Edited || marked && its.ID != mark.ID || madeHere || j.hasTask(post.ID) {
			continue
		}
		tombstone, _ := signer.Tombstone(post.ID) // which is the author's
		t := task{Record: tombstone.Raw, Former: [][]byte{post.Raw}, Accepted: j.Verifier.Now().UnixMicro()}
		t.Caution.Unsure = !marked
		put := func(w store.Writer) error { return t.put(w, taskKey(tombstone.ID, tombstone.Sum)) }
		if err := j.update(put); err != nil {
			return err
		}
		j.wake(true)
	}
	return nil
}

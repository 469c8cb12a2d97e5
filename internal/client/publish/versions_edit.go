package publish

import (
	"bytes"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/source"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Nor can an import see an edit that is pending on another device, and it may replace that post meanwhile. So an edit
// that has had to wait, and meets its post's tombstone, goes on to the version that has taken the post's place.

// editSuccessor puts that edit in the outbox. One that may be for another post is held for the member.
func (j *job) editSuccessor() error {
	signer, signs := j.secretOf(j.record.Author)
	edit := j.overtakenEdit()
	if edit == nil || !signs || j.age() < patience {
		return nil
	}
	mark, marked := source.Parse(edit.Payload)
	if !marked && (len(edit.Payload) > 0 || edit.ID.Order()%1000 != 0) { // no source gives a time in microseconds
		return nil
	}
	posts, whole := j.postsOfMoment(edit)
	if !whole {
		return errAgain
	}
	for _, post := range posts {
		its, isImported := source.Parse(post.Payload)
		isLater := its.Edited > mark.Edited
		switch made := edit.Revision.Time(); {
		case !isImported, marked && its.ID != mark.ID, !isLater && (!marked || its.Edited > 0):
			continue
		case made.Unix() < its.Edited, !made.After(post.Revision.Time()), post.ID == edit.ID:
			continue
		}
		anew, err := signer.Edit(post, edit.Revision.Time(), edit.Text)
		if err != nil {
			return err
		}
		t := task{Record: anew.Raw, Former: [][]byte{post.Raw}, Accepted: j.Verifier.Now().UnixMicro()}
		t.Caution.Unsure = !marked || !isLater || edit.Revision.IsGuess()
		if err := j.update(func(w store.Writer) error { return t.put(w, taskKey(anew.ID, anew.Sum)) }); err != nil {
			return err
		}
		j.wake(true)
	}
	return nil
}

// overtakenEdit returns the member's edit for which the task was made, once that has adopted a tombstone.
func (j *job) overtakenEdit() *posting.Record {
	for _, raw := range j.Former {
		if r, err := posting.Parse(raw); err == nil && r.IsEdit() && bytes.Equal(j.key, taskKey(r.ID, r.Sum)) {
			return r
		}
	}
	return nil
}

// postsOfMoment returns the author's posts of a post's second, where a time in whole minutes has any of its seconds.
func (j *job) postsOfMoment(post *posting.Record) (posts []*posting.Record, whole bool) {
	own := post.ID.Time().Truncate(time.Second)
	for second := range time.Minute / time.Second {
		if at := own.Truncate(time.Minute).Add(second * time.Second); api.SameMoment(at, own, time.Minute) {
			found, whole := j.PostsAt(j.ctx, post.Author, at)
			if !whole {
				return nil, false
			}
			posts = slices.Concat(posts, found)
		}
	}
	return posts, true
}

package publish

import (
	"cmp"
	"errors"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A delete is saved only once it has reached its post's terms, since those alone decide what their readers see. Any device
// takes a tombstone among the author's posts to mean that this is done, or is some replica's duty. So one whose post
// that shard lacks goes there last, and until the post is known it is only a recall, which stops the post when that comes.

const (
	// A delete looks for its post again after this part of its wait so far, and at least every longestWatch.
	watchShare, longestWatch = 8, 30 * time.Second
	// foundKept is the number of a member's own posts that Found remembers.
	foundKept = 256
)

func (j *job) deliverRecall() error {
	if err := j.noteRecalled(); err != nil {
		return err
	}
	return j.deliverAll([]*delivery{{term: shard.From(j.subject.Author, shard.Recalls)}}, j.subject, j.ticket)
}

// No replica takes a tombstone that is dated ahead, as is that of a post which a fast clock has dated. A note stands
// in for its recall, so that the post's device can delete what it has signed in its place.

func earlyRecallID(author posting.Key, post posting.ID) posting.ID {
	return posting.NoteID(author, append([]byte("recall "), post[:]...))
}

func (j *job) needsEarlyRecall() bool {
	id := j.subject.ID
	if j.subject.Kind != posting.Tombstone || id.IsCutoff() || j.recalledEarly || j.isDuty() || j.knowsTerms() {
		return false
	}
	_, shared := j.sharedSecretOf(j.subject.Author)
	ahead := j.Clock.Confirmed() && id.Time().After(j.Verifier.Now().Add(posting.ClockSlack))
	return shared && ahead && j.inOutbox.Load()
}

func (j *job) recallEarly() error {
	signer, _ := j.secretOf(j.subject.Author) // an identity stays while it is writing
	note, err := signer.Tombstone(earlyRecallID(j.subject.Author, j.subject.ID))
	if err = cmp.Or(err, j.noteRecalled()); err == nil {
		err = j.SaveCutoff(j.ctx, note)
	}
	j.recalledEarly = err == nil
	return err
}

func (j *job) noteRecalled() (err error) {
	if !j.Recalled {
		j.Recalled = true
		err = j.save()
		j.Recalled = err == nil
	}
	return err
}

// noteWaitForPost follows an admission. A wait that has begun in a doubt goes on while the recall is sent.
func (j *job) noteWaitForPost(r report) {
	waits := r.recalled || errors.Is(r.err, errInDoubt) || lacked(r.err) && j.awaitsPost.Load()
	j.awaitsPost.Store(waits && j.subject.Kind == posting.Tombstone && !j.knowsTerms())
}

// restUntilPost lies between two looks for a post, which may stay on another device for ever.
func (j *job) restUntilPost() {
	_ = j.noteRecalled() // an earlier release or another device may have sent it. The next rest tries again.
	j.awaitsPost.Store(true)
	j.repeated.Wait(j.ctx, min(j.Verifier.Now().Sub(time.UnixMicro(j.Accepted))/watchShare, longestWatch))
}

// Found is told of a member's own post that this peer has seen and does not keep. If its author's shard
// lacks it, nothing else can tell a delete its terms.
func (p *Publisher) Found(post *posting.Record) { p.found.Add(post.ID, post.Raw) }

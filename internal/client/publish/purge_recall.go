package publish

import (
	"errors"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A delete is saved only once it has reached its post's terms, since those alone decide what their readers see.
// Until the post is known, its tombstone is only a recall, which stops the post when that comes.

// A delete looks for its post again after this part of its wait so far, and at least every longestWatch.
const watchShare, longestWatch = 8, 30 * time.Second

func (j *job) deliverRecall() error {
	if err := j.noteRecalled(); err != nil {
		return err
	}
	return j.deliverAll([]*delivery{{term: shard.From(j.subject.Author, shard.Recalls)}}, j.subject, j.ticket)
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

// withProofOfEnd is for a delete whose post nobody can show. A recall says that the author's shard has not always known
// that post, so its holders' mark may be hearsay. And a post that an earlier release cancelled here will never come.
// Either delete ends once the ring has been asked for the post.
func (j *job) withProofOfEnd(r report) report {
	if r.err != nil || r.finished || !r.seemsFinished && !r.recalled || j.isDuty() || j.knowsTerms() || len(r.met) > 0 {
		return r
	}
	receipt, _ := j.kept(j.subject.ID)
	post, seen := j.found.Peek(j.subject.ID)
	switch {
	case r.seemsFinished && (receipt.State == api.Deleted || seen && post == nil): // this peer has seen it through
		r.finished = true
	case r.seemsFinished || receipt.State == api.Cancelled:
		r = j.seekVersions(r, nil)
		r.finished = r.err == nil
	}
	return r
}

// attest spares the author's other devices that search. An app's peer cannot sign for it.
func (j *job) attest() error {
	signer, signs := j.secretOf(j.record.Author)
	if !signs {
		return nil
	}
	note, _ := signer.Tombstone(posting.ClearedID(j.record.Author, j.record.ID)) // which is the author's
	return j.SaveCutoff(j.ctx, note)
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

// learnFoundPost takes in a post that has been found since its delete began.
func (j *job) learnFoundPost() {
	if post, _ := j.found.Peek(j.subject.ID); post != nil {
		j.Former = [][]byte{post}
	}
}

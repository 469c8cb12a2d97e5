package publish

import (
	"context"
	"errors"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Edits are ordered by their dates, and an unconfirmed clock's date is a guess. A guess settles no contest with
// another device's edit: the edit is held for its member, unless it wins and is surely the later.

var errEditNeedsKey = api.Errorf(api.ErrConflict, "only its app can sign this edit anew; cancel it, and edit again")

// holdIfContested follows the admission of any write. That shows only a version which supersedes it.
func (j *job) holdIfContested(r report) report {
	if !j.Guessed || j.Sent || j.subject != j.record {
		return r
	}
	versions := r.met
	if r.admission != nil {
		found, sure := j.Find(j.ctx, shard.Author(j.record.Author, shard.Posts), j.record.ID)
		if found == nil && !sure {
			return report{err: errAgain}
		}
		versions = []*posting.Record{found}
	}
	if !slices.ContainsFunc(versions, j.isContestedBy) {
		return r
	}
	// If the disk fails, the next attempt comes here again.
	_ = j.changeCaution(func(c caution) caution { c.Unsure = true; return c })
	return report{err: errAgain}
}

func (j *job) isContestedBy(other *posting.Record) bool {
	if other == nil || !rivals(j.record, other) || !other.IsEdit() || other.Text == j.record.Text || j.isUnderWay(other) {
		return false
	}
	saved := j.SavedPost(other.ID)
	isKnown := saved != nil && !other.Supersedes(saved) ||
		slices.ContainsFunc(j.Former, func(raw []byte) bool { return slices.Equal(raw, other.Raw) })
	// The lease clock never runs slow, so the edit was made no earlier than this. A restart leaves no such bound.
	earliest := j.Verifier.Now().Add(j.submitted - j.Clock.Elapsed())
	return other.Supersedes(j.record) || !isKnown && (j.submitted == 0 || other.Revision.Time().After(earliest))
}

func (p *Publisher) isUnderWay(record *posting.Record) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.jobs[string(taskKey(record.ID, record.Sum))] != nil
}

// dropEarlierGuesses spares the member a question that their saved edit or delete has answered.
func (j *job) dropEarlierGuesses() {
	upTo := j.record
	if upTo.IsEdit() && len(j.first.Former) > 0 { // by its base, since a confirm dates it after those that followed it
		upTo, _ = posting.Parse(j.first.Former[0]) // this peer has parsed it before
	} else if !upTo.IsDelete() {
		return
	}
	for _, other := range j.jobsOf(j.record.Author) {
		if other.first.Guessed && other.record.ID == j.record.ID && !other.record.Supersedes(upTo) {
			_ = other.withdraw(errReposted, leaveNothing) // one that has been sent ends by itself
		}
	}
}

// editAnew puts an edit with the same text, dated now, in the place of a held one.
func (j *job) editAnew(ctx context.Context) (api.State, error) {
	signer, signs := j.secretOf(j.record.Author)
	if !signs {
		return "", errEditNeedsKey
	}
	anew, err := signer.Edit(j.record, j.Stamp(), j.record.Text)
	if err != nil {
		return "", err
	}
	err = j.withdraw(errReposted, func(w store.Writer, t task) error {
		t.Record, t.Slot, t.Guessed = anew.Raw, posting.Slot{}, !j.Clock.Confirmed()
		t.Caution = j.caution.Load().confirmed(j.heard(anew.Author), false)
		return t.put(w, taskKey(anew.ID, anew.Sum))
	})
	if err != nil {
		return "", err
	}
	next, err := j.pendingJob(PendingID(anew))
	if errors.Is(err, ErrNotPending) {
		return api.Saved, nil
	} else if err != nil {
		return "", err
	}
	return next.awaitRevision(ctx)
}

package publish

import (
	"context"
	"errors"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Edits are ordered by their dates, and an unconfirmed clock's date is a guess. An edit that would lose by a guess
// may yet be the later one, so it is held for its member.

var errEditNeedsKey = api.Errorf(api.ErrConflict, "only its app can sign this edit anew; cancel it, and edit again")

// holdIfOutdated keeps an unsent guess from giving way to another device's edit that its admission has shown.
func (j *job) holdIfOutdated(r report) report {
	outdates := func(other *posting.Record) bool {
		return rivals(j.subject, other) && other.IsEdit() && other.Supersedes(j.subject) &&
			other.Text != j.subject.Text && !j.isUnderWay(other)
	}
	if !j.Guessed || j.Sent || j.subject != j.record || !slices.ContainsFunc(r.met, outdates) {
		return r
	}
	// If the disk fails, the next attempt comes here again.
	_ = j.changeCaution(func(c caution) caution { c.Unsure = true; return c })
	return report{err: errAgain}
}

func (p *Publisher) isUnderWay(record *posting.Record) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.jobs[string(taskKey(record.ID, record.Sum))] != nil
}

// dropEarlierGuesses spares the member a question that their saved edit or delete has answered.
func (j *job) dropEarlierGuesses() {
	if !j.record.IsEdit() && !j.record.IsDelete() {
		return
	}
	for _, other := range j.jobsOf(j.record.Author) {
		if other.first.Guessed && other.record.ID == j.record.ID && j.record.Supersedes(other.record) {
			_ = other.withdraw(errReposted, leaveNothing) // one that has been sent ends by itself
		}
	}
}

// editAnew puts an edit with the same text, dated now, in the place of a held one. That is held too if it would lose.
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
		t.Record, t.Slot, t.Caution = anew.Raw, posting.Slot{}, j.caution.Load().confirmed(j.heard(anew.Author), false)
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

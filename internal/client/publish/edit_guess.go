package publish

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Edits are ordered by their dates, and an unconfirmed clock's date is a guess. The time that has passed since gives
// the true date, once the clock is confirmed. Where it cannot, the edit is held for its member if there is a sign
// of a wrong clock, or another device's edit.

// rightEnough is the error that a confirmed clock may have too.
const rightEnough = time.Second

var errEditNeedsKey = api.Errorf(api.ErrConflict, "only its app can sign this edit anew; cancel it, and edit again")

// checkDate returns nil if a write may go on with the date that it has.
func (j *job) checkDate() error {
	if !j.Guessed || j.Sent || j.subject != j.record || len(j.first.Former) == 0 {
		return nil
	}
	if !j.Clock.Confirmed() {
		return errAgain
	}
	signer, signs := j.secretOf(j.record.Author)
	made := j.Verifier.Now().Add(-j.age())
	switch {
	case j.submitted == 0: // after a restart, only the clock's present error tells anything
		if j.Clock.Skew().Abs() <= rightEnough {
			return nil
		}
	case (j.Clock.Stepped() - j.stepped).Abs() > rightEnough: // put right, or a virtual machine has been stopped
	case made.Sub(time.UnixMicro(j.Accepted)).Abs() <= rightEnough && j.record.Revision.Time().Sub(made) <= rightEnough:
		j.Guessed = false
		return j.save()
	case signs:
		return cmp.Or(j.redate(signer, made), errAgain)
	}
	if j.isAhead(j.record) { // which holds it already
		return errAgain
	}
	return cmp.Or(j.holdUnsure(), errAgain)
}

// redate signs an edit anew with its true date. Of several in a row only the last goes out, so none can pass another.
func (j *job) redate(signer posting.Signer, made time.Time) error {
	isLater := func(other *job) bool { return other.record.ID == j.record.ID && other.record.Supersedes(j.record) }
	if slices.ContainsFunc(j.jobsOf(j.record.Author), isLater) {
		return errAgain
	}
	if err := j.keep(); err != nil {
		return err
	}
	base := j.base()
	for earlier := j.jobOf(base); earlier != nil && earlier.first.Guessed; earlier = j.jobOf(base) {
		if len(earlier.first.Former) == 0 || earlier.withdraw(errReposted, leaveNothing) != nil {
			break
		}
		base = earlier.base()
	}
	anew, err := signer.Edit(base, made, j.record.Text)
	if err != nil {
		return err
	}
	return j.withdraw(errReposted, func(w store.Writer, t task) error {
		t.Record, t.Former, t.Slot, t.Accepted = anew.Raw, [][]byte{base.Raw}, posting.Slot{}, made.UnixMicro()
		t.Guessed, t.Caution = anew.Revision.Time().Sub(made) > rightEnough, *j.caution.Load()
		return t.put(w, taskKey(anew.ID, anew.Sum))
	})
}

// base is the version that an edit was made from. It must have one.
func (j *job) base() *posting.Record {
	base, _ := posting.Parse(j.first.Former[0]) // this peer has parsed it before
	return base
}

// holdUnsure leaves the edit to its member. If the disk fails, the next attempt comes here again.
func (j *job) holdUnsure() error {
	return j.changeCaution(func(c caution) caution { c.Unsure = true; return c })
}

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
	i := slices.IndexFunc(versions, j.isContestedBy)
	if i < 0 {
		return r
	}
	if err := j.holdUnsure(); err != nil {
		return report{err: err}
	}
	j.Former = append(j.Former, versions[i].Raw) // so that a confirm answers for it
	return report{err: cmp.Or(j.save(), errAgain)}
}

func (j *job) isContestedBy(other *posting.Record) bool {
	isRival := other != nil && rivals(j.record, other) && other.IsEdit() && other.Text != j.record.Text
	if !isRival || j.jobOf(other) != nil {
		return false
	}
	saved := j.SavedPost(other.ID)
	isKnown := saved != nil && !other.Supersedes(saved) ||
		slices.ContainsFunc(j.Former, func(raw []byte) bool { return slices.Equal(raw, other.Raw) })
	return other.Supersedes(j.record) || !isKnown
}

func (p *Publisher) jobOf(record *posting.Record) *job {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.jobs[string(taskKey(record.ID, record.Sum))]
}

// dropEarlierGuesses spares the member a question that their saved edit or delete has answered.
func (j *job) dropEarlierGuesses() {
	upTo := j.record
	if upTo.IsEdit() && len(j.first.Former) > 0 { // by its base, since a confirm dates it after those that followed it
		upTo = j.base()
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
	key, accepted := taskKey(anew.ID, anew.Sum), j.Verifier.Now().UnixMicro()
	j.signedAnew.Store(string(key), j.intakeNow())
	defer j.signedAnew.Delete(string(key))
	err = j.withdraw(errReposted, func(w store.Writer, t task) error {
		t.Record, t.Slot, t.Guessed, t.Accepted = anew.Raw, posting.Slot{}, !j.Clock.Confirmed(), accepted
		t.Caution = j.caution.Load().confirmed(j.heard(anew.Author), false)
		return t.put(w, key)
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

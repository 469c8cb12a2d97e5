package publish

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Edits are ordered by their dates, and an unconfirmed clock's date is a guess. The time that has passed since gives
// the true date, once the clock is confirmed. Where it cannot, the edit is held for its member if there is a sign
// of a wrong clock, and otherwise goes out marked as a guess. Of two devices' edits of which one is a guess, the
// second to arrive is held.

var errEditNeedsKey = api.Errorf(api.ErrConflict, "only its app can sign this edit anew; cancel it, and edit again")

// guessesAfter reports whether the date of a new edit is a guess. It is after its base's, which may be one.
func (p *Publisher) guessesAfter(base *posting.Record) bool {
	return !p.Clock.Confirmed() || base.Revision.Time().Sub(p.Verifier.Now()) > rightEnough
}

// checkDate returns nil if a write may go on with the date that it has.
func (j *job) checkDate() error {
	switch {
	case !j.Guessed || j.Sent || j.record.IsEdit() && len(j.first.Former) == 0:
		return nil
	case !j.Clock.Confirmed():
		return errAgain
	case j.record.IsOriginal():
		return j.checkPostsDate()
	}
	signer, signs := j.secretOf(j.record.Author)
	switch made, known := j.dateOf(j.Taken); {
	case j.Taken.Run != j.run && j.Clock.Skew().Abs() <= rightEnough: // only the clock's present error tells anything
		if !signs || j.record.Revision.IsGuess() {
			return nil
		}
		guess, err := signer.AsGuess(j.record)
		if err == nil {
			err = j.signedAs(guess, func(*task) {})
		}
		return cmp.Or(err, errAgain)
	case !known:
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

// signedAs ends the job of an unsent edit, and starts one for the same text under another revision.
func (j *job) signedAs(anew *posting.Record, change func(*task)) error {
	if err := j.keep(); err != nil {
		return err
	}
	key := taskKey(anew.ID, anew.Sum)
	err := j.withdraw(errReposted, func(w store.Writer, t task) error {
		t.Record, t.Slot, t.Admission, t.Caution = anew.Raw, posting.Slot{}, nil, *j.caution.Load()
		change(&t)
		return t.put(w, key)
	})
	j.mu.Lock()
	defer j.mu.Unlock()
	j.jobAt(key)
	return err
}

// dateNow gives an edit the date of its member's latest word, which is a confirm or a repeat.
func (j *job) dateNow() (*posting.Record, error) {
	signer, signs := j.secretOf(j.record.Author)
	if !signs {
		return nil, errEditNeedsKey
	}
	anew, err := signer.Edit(j.record, j.Stamp(), j.record.Text)
	if err != nil {
		return nil, err
	}
	guessed, taken, accepted, heard := j.guessesAfter(j.record), j.thisMoment(), j.Verifier.Now(), j.heard(anew.Author)
	return anew, j.signedAs(anew, func(t *task) {
		t.Guessed, t.Taken, t.Accepted, t.Caution = guessed, taken, accepted.UnixMicro(), t.Caution.confirmed(heard, false)
	})
}

// redate gives an edit its true date. Of several in a row only the last goes out, so none can pass another.
func (j *job) redate(signer posting.Signer, made time.Time) error {
	isLater := func(other *job) bool { return other.record.Supersedes(j.record) }
	if slices.ContainsFunc(j.otherEdits(), isLater) {
		return errAgain
	}
	if err := j.keep(); err != nil {
		return err
	}
	base, err := j.dropGuessedBases(made)
	if err != nil {
		return err
	}
	unrevised := *j.record
	unrevised.Revision = posting.Revision{}
	anew, err := signer.Edit(cmp.Or(base, &unrevised), made, j.record.Text)
	if err == nil && anew.Revision.Time().Sub(made) > rightEnough { // it must follow a guess that has gone out
		anew, err = signer.AsGuess(anew)
	}
	if err != nil {
		return err
	}
	return j.signedAs(anew, func(t *task) {
		if t.Guessed, t.Accepted = false, made.UnixMicro(); base != nil {
			t.Former = [][]byte{base.Raw}
		}
	})
}

// dropGuessedBases withdraws the unsent guesses before an edit, and returns the version that it must still follow.
// That is nil if it was made from one that has been cancelled, and this peer keeps no other.
func (j *job) dropGuessedBases(made time.Time) (base *posting.Record, err error) {
	bases, out := []*posting.Record{j.base()}, []*posting.Record{}
	for _, earlier := range j.otherEdits() {
		if !earlier.first.Guessed || len(earlier.first.Former) == 0 {
			continue
		}
		if err := earlier.withdraw(errReposted, leaveNothing); errors.Is(err, errSent) {
			out = append(out, earlier.record)
		} else if err != nil && !errors.Is(err, errAdopted) {
			return nil, err
		}
		bases = append(bases, earlier.base())
	}
	if saved := j.SavedPost(j.record.ID); saved != nil {
		out = append(out, saved)
	}
	for _, version := range slices.Concat(bases, out) {
		// No replica took one that was dated ahead then, so such a version is a guess, or came after the edit.
		date := version.Revision.Time()
		isEarlierGuess := slices.Contains(out, version) && version.Revision.IsGuess() && !date.After(bases[0].Revision.Time())
		if date.Sub(made) <= posting.ClockSlack || isEarlierGuess {
			base = posting.Merge(base, version)
		}
	}
	return base, nil
}

// otherEdits returns the jobs of this device's other edits of the post.
func (j *job) otherEdits() []*job {
	return slices.DeleteFunc(j.jobsOf(j.record.Author), func(other *job) bool {
		return other == j || other.record.ID != j.record.ID || !other.record.IsEdit()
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

// mayBeContested reports whether an edit is a guess, or has waited, so that a guess may have gone out meanwhile.
func (j *job) mayBeContested() bool {
	hasWaited := len(j.first.Former) > 0 && j.since(j.first.Taken) > patience
	return j.record.IsEdit() && (j.first.Guessed || hasWaited)
}

// holdIfContested follows the admission of any write. That shows only a version which supersedes it.
func (j *job) holdIfContested(r report) report {
	if j.Sent || j.Adopted || j.isDuty() || !j.mayBeContested() && !j.mayBeOutdated() {
		return r
	}
	versions := r.met
	if r.admission != nil {
		found, isNews, err := j.networksVersion()
		if err != nil {
			return report{err: err}
		}
		if found == nil && j.mayBeOutdated() {
			return j.holdIfVanished(r)
		}
		if isNews || found != nil && found.Supersedes(j.record) { // an admission misses what the author's shard has lost
			r = j.yieldToTrace(r, found)
		}
		versions = append([]*posting.Record{found}, r.met...)
	}
	i := slices.IndexFunc(versions, j.isContestedBy)
	if i < 0 || !j.mayBeContested() {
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
	if !isRival || !j.Guessed && !other.Revision.IsGuess() || j.jobOf(other) != nil {
		return false
	}
	saved := j.SavedPost(other.ID)
	isKnown := saved != nil && !other.Supersedes(saved) || j.displaces(other.Raw)
	return other.Supersedes(j.record) || !isKnown
}

func (p *Publisher) jobOf(record *posting.Record) *job {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.jobs[string(taskKey(record.ID, record.Sum))]
}

// dropEarlierGuesses spares the member a question that their saved edit or delete has answered.
func (j *job) dropEarlierGuesses() {
	answers := func(*job) bool { return true }
	switch j.record.Action() {
	case posting.Edit:
		if len(j.first.Former) == 0 || j.first.Adopted {
			return
		}
		upTo := j.base().Revision.Time() // not its own date, since a confirm puts that after those that followed it
		answers = func(other *job) bool { return !other.record.Revision.Time().After(upTo) }
	case posting.Delete:
	case posting.Original, posting.Retraction, posting.Cutoff, posting.NoAction:
		return
	}
	for _, other := range j.otherEdits() {
		if other.mayBeContested() && answers(other) {
			_ = other.withdraw(errReposted, leaveNothing) // one that has been sent ends by itself
		}
	}
}

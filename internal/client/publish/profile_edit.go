package publish

import (
	"cmp"
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/client/profile"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// This file has the steps of a job that edits a profile. An edit is planned on the network's version before each
// attempt, until it is sent. From then on it is a version like any other, which merges with those that it meets.
// It ends once it is saved and still shows, and is otherwise held.

// planned is what a job's last attempt is to send.
type planned struct {
	profile.Plan
	device profile.Device
	record *posting.Record
}

// readyProfile settles what is to go out.
func (j *job) readyProfile() error {
	if j.Sent {
		return j.signMerged()
	}
	current := j.justRead
	if j.justRead = nil; j.awaitLaterEdit() {
		return errAgain
	}
	if j.planned.record != nil && j.planned.record != j.subject { // the admission has shown a later version
		if err := j.seeThrough(j.subject); err != nil {
			return err
		}
	}
	j.Caution, j.planned = *j.caution.Load(), planned{}
	if d, _, err := j.Device(j.record.Author, nil); err != nil || d.Sent.Left(j.edit()).IsEmpty() {
		return cmp.Or(err, errNeedless)
	}
	if current == nil {
		var answered bool
		if current, answered = j.FindProfile(j.ctx, j.record.Author); !answered {
			return errAgain
		}
	}
	return j.planOn(current)
}

// awaitLaterEdit lets the device's latest edit go first, which may carry this one. It reports whether it waited.
func (j *job) awaitLaterEdit() bool {
	latest := j
	for _, other := range j.jobsOf(j.record.Author) {
		if other.editID() > latest.editID() && !other.isHeld() {
			latest = other
		}
	}
	if latest == j {
		return false
	}
	select {
	case <-latest.done:
	case <-j.cautionChanged:
	case <-j.ctx.Done():
	}
	j.pause = 0
	return true
}

// planEdit reports false if the job's edit must be held.
func (j *job) planEdit(d profile.Device, made uint64) (profile.Plan, bool) {
	if _, signs := j.secretOf(j.record.Author); signs {
		return d.Plan(j.edit(), made)
	}
	return d.PlanSigned(j.edit(), j.subject.Fields())
}

// dateProfileEdit returns the date of an edit that was made without the network's time, or 0 if it needs none. Only by
// that does it beat an earlier version which its author's shard lacks. With no date, it waits until that is whole.
func (j *job) dateProfileEdit() (milliseconds uint64, err error) {
	author, c := j.record.Author, j.caution.Load()
	if _, signs := j.secretOf(author); !signs || !j.Offline {
		return 0, nil
	} else if !j.Clock.Confirmed() {
		return 0, errAgain
	}
	made, known := j.dateOf(j.Taken)
	if !known {
		_, completeness := j.Locate(j.ctx, shard.Author(author, shard.People), posting.ID(author))
		isConfirmed := c.Insists || c.Follows != profile.Marks{}
		j.flagged.Store(completeness.IsAnswered() && !completeness.IsWhole() && !isConfirmed)
		if completeness.IsWhole() {
			return 0, nil
		} else if !isConfirmed {
			return 0, errAgain
		}
		made = j.Verifier.Now()
	}
	return uint64(max(made.UnixMilli(), 0)), nil
}

func (j *job) planOn(current *posting.Record) error {
	d, public, err := j.Device(j.record.Author, current)
	if err != nil {
		return err
	}
	var newest *posting.Record
	for _, version := range public {
		newest = posting.Merge(newest, version)
	}
	made, err := j.dateProfileEdit()
	if err != nil {
		return err
	}
	plan, ok := j.planEdit(d, made)
	if !ok {
		if !plan.Edit.Lost(d.ForeseenWith(plan.Edit)).IsEmpty() {
			j.refuse(profile.ErrNoUsername)
		}
		return j.holdBelow(newest)
	} else if plan.Edit.IsEmpty() {
		return errNeedless
	}
	record := j.subject
	if signer, signs := j.secretOf(record.Author); signs && (record.Fields() != plan.Fields || record.Parts != nil) {
		if record, err = signer.ProfileOf(plan.Fields); err != nil {
			return err
		}
	} else if newest != nil && newest.Supersedes(record) { // another of the app's versions has these values
		record = newest
	}
	if j.planned = (planned{plan, d, record}); record == j.subject {
		return nil
	}
	j.Record, j.subject = record.Raw, record
	return j.save()
}

// signMerged replaces a merged profile with a signed one, if the secret is here. That is smaller, has all that it
// shows under one signature, and keeps no value that was replaced or removed.
func (j *job) signMerged() error {
	signer, signs := j.secretOf(j.record.Author)
	if !signs || j.subject.Parts == nil {
		return nil
	}
	signed, err := signer.ProfileOf(j.subject.Fields().Shown())
	if err == nil {
		j.Record, j.subject = signed.Raw, signed
	}
	return err
}

// holdBelow asks the user about an edit that a version stands in the way of. That is nil if there is no profile.
func (j *job) holdBelow(newest *posting.Record) error {
	version := max(newest.Fields().Version(), 1)
	err := cmp.Or(j.seeThrough(newest), j.changeCaution(func(c caution) caution { return c.overtakenBy(version) }))
	j.wakeEdits()
	return cmp.Or(err, errAgain)
}

// seeThrough notes another device's version as seen, and takes on the duty to save it. One replica may be all that
// has it, and this peer would otherwise be the only one ever to show it.
func (j *job) seeThrough(version *posting.Record) error {
	if seen := j.Seen(j.record.Author); posting.Merge(seen, version) == seen {
		return nil
	}
	defer j.wake(false)
	duty := task{Record: version.Raw, Pause: 1}
	err := j.Store.Update(func(w store.Writer) error { return duty.put(w, dutyKey(version.ID, version.Sum)) })
	if err == nil {
		_, err = j.See([]*posting.Record{version})
	}
	return err
}

// wakeEdits has the author's waiting and held edits look again.
func (j *job) wakeEdits() {
	for _, other := range j.jobsOf(j.record.Author) {
		if other != j && other.editID() != 0 {
			other.cautionChanged.Raise()
		}
	}
}

// takeSendingTurn keeps the sending of an edit apart from the cancel or the sending of the author's others.
func (j *job) takeSendingTurn(ctx context.Context) (done func(), err error) {
	return j.TakeTurn(ctx, "sending "+j.record.Author.String())
}

// saveSent is save for a record that is about to go out. It fails if an edit's plan no longer stands.
func (j *job) saveSent() error {
	if j.Edit == nil || j.latest.Sent {
		return j.save()
	}
	done, err := j.takeSendingTurn(j.ctx)
	if err != nil {
		return err
	}
	defer done()
	d, _, err := j.Device(j.record.Author, nil)
	if err != nil || !d.MayGo(j.planned.Plan, j.planned.device) {
		return cmp.Or(err, errAgain)
	}
	own, sent := j.Edit, d.Sent.After(j.planned.Edit, j.planned.Fields)
	j.Edit = new(j.planned.Edit)
	err = j.saveWith(func(w store.Writer) error { return store.PutCBOR(w, store.Meta, sentKey(j.record.Author), sent) })
	if err != nil {
		j.Edit = own
		return err
	}
	j.wakeEdits()
	return nil
}

// holdIfLost keeps a saved edit from ending while the profile lacks one of its values. That part can no longer show,
// so it is as good as unsent.
func (j *job) holdIfLost() error {
	if j.Edit == nil || !j.Sent {
		return nil
	}
	d, _, err := j.Device(j.record.Author, nil)
	lost := d.Sent.Left(*j.Edit).Lost(j.subject.Fields())
	if err != nil || lost.IsEmpty() {
		return err
	}
	j.Edit, j.Sent, j.planned = &lost, false, planned{}
	if err := j.save(); err != nil {
		return err
	}
	return j.holdBelow(j.subject)
}

// lookForEdit spares the user the question if the device's later edits have settled it, or if the original of a copied
// folder has made the edit. It reports whether only one of those edits could change that.
func (j *job) lookForEdit() (final bool) {
	j.Caution = *j.caution.Load()
	d, _, err := j.Device(j.record.Author, nil)
	left := d.Sent.Left(j.edit())
	// If the disk fails, the next look tries again.
	if err != nil || !j.Caution.Copied {
		_, goes := j.planEdit(d, 0)
		goes = goes && !d.StaysHeld(j.edit())
		return err == nil && (!goes || j.changeCaution(func(c caution) caution { return c.overtakenBy(0) }) == nil)
	}
	made := left.IsEmpty()
	if !made {
		author := j.record.Author
		current, sure := j.Find(j.ctx, shard.Author(author, shard.People), posting.ID(author))
		made = current.Fields().Version() >= left.ID && left.Lost(current.Fields()).IsEmpty()
		j.unmade.CompareAndSwap(false, sure && !made)
	}
	if made {
		_ = j.changeCaution(caution.madeElsewhere)
	}
	return false
}

// metVersions returns what the replicas have shown of a record. If the author's shard may lack versions of a profile,
// the shards of its names count too: a rename has left itself in those of the names that it replaced.
func (j *job) metVersions(all []*delivery) (met []*posting.Record) {
	if j.subject.Kind != posting.Profile || all[0].metAll {
		all = all[:1]
	}
	var opened [][]byte
	for _, d := range all {
		for _, raw := range d.met {
			if slices.ContainsFunc(opened, func(other []byte) bool { return slices.Equal(other, raw) }) {
				continue
			}
			opened = append(opened, raw)
			if other, err := j.Verifier.Open(raw); err == nil {
				met = append(met, other)
			}
		}
	}
	return met
}

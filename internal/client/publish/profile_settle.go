package publish

import (
	"cmp"
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A profile that goes out has the last word on the fields that it sets, itself or by the edits that it took in.
// The device's earlier ones are told so in the same update, since neither their versions nor their values can show it.

// takeSendingTurn keeps the sending of one version apart from the cancel or the sending of one that it has taken in.
func (p *Publisher) takeSendingTurn(ctx context.Context, author posting.Key) (done func(), err error) {
	return p.TakeTurn(ctx, "sending "+author.String())
}

// saveSent is save for a record that is about to go out. It fails if a profile has been replaced meanwhile,
// or has taken in one that has been cancelled.
func (j *job) saveSent() error {
	if j.record.Kind != posting.Profile || j.latest.Sent {
		return j.save()
	}
	done, err := j.takeSendingTurn(j.ctx, j.record.Author)
	if err != nil {
		return err
	}
	defer done()
	pending, err := j.pendingOrHeldProfiles(j.record.Author)
	isGone := func(version uint64) bool {
		goesOn := func(one pendingProfile) bool { return one.profile.Version == version && !one.isHeld() }
		return !slices.ContainsFunc(pending, goesOn)
	}
	if err != nil || j.caution.Load().isReplaced() || slices.ContainsFunc(j.takenIn, isGone) || j.lacksFooting(pending) {
		return cmp.Or(err, errAgain)
	}
	settled := j.settles(pending)
	keeps, base := j.Keeps, j.Base
	if j.Rank != 0 {
		j.Base, j.FromBase = j.footing.base.Raw, j.footing.kept
	}
	j.Keeps &= j.footing.kept // from now on it answers for the edits that it has taken in
	if err := j.saveWith(settled.put); err != nil {
		j.Keeps, j.Base = keeps, base
		return err
	}
	for _, earlier := range j.jobsOf(j.record.Author) {
		if fields, ok := settled[string(earlier.key)]; ok {
			earlier.noteSettled(fields)
		}
	}
	return nil
}

// leaves returns the fields that a profile takes from the version before it. Only one that was signed here has any.
func (t *task) leaves() Fields {
	if t.Rank == 0 {
		return t.Keeps
	}
	return t.Keeps | t.Caution.Settled
}

// settlement has, by their keys in the outbox, the fields in which profiles have no more say.
type settlement map[string]Fields

func (j *job) settles(pending []pendingProfile) settlement {
	settled, kept := settlement{}, j.first.Keeps
	for _, one := range slices.Backward(pending) {
		// An app's edit does not say which fields it sets, and has none of a held one's.
		if byAge(one, j.asBegun()) >= 0 || one.isHeld() && j.Builds {
			continue
		}
		if slices.Contains(j.takenIn, one.profile.Version) {
			kept &= one.Keeps
		}
		settled[one.key] = allFields&^kept | one.Keeps
	}
	return settled
}

func (s settlement) put(w store.Writer) (err error) {
	for key, fields := range s {
		if t, _, gone := decodeTask(w.Get(store.Outbox, []byte(key))); gone == nil {
			t.Caution = t.Caution.settled(fields, t.Sent)
			err = cmp.Or(err, t.put(w, []byte(key)))
		}
	}
	return err
}

// noteSettled tells a job what its task on disk already says.
func (j *job) noteSettled(fields Fields) {
	_ = j.unlessDropped(func() error { // then it has no task
		next := j.caution.Load().settled(fields, j.latest.Sent)
		if j.caution.Swap(&next).hold() != next.hold() {
			j.cautionChanged.Raise()
		}
		return nil
	})
}

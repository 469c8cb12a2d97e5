package publish

import (
	"cmp"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// A profile's version is the time at which it was made, so that the last change wins on any device. One that
// an unconfirmed clock gave is put right before it goes out.

// madeBetween returns the earliest and the latest time of the network that fit what a task has noted.
func (p *Publisher) madeBetween(t *task) (earliest, latest time.Time, known bool) {
	if t.Doubt == nil {
		return time.UnixMicro(t.Accepted), time.UnixMicro(t.Accepted), t.Rank != 0
	}
	earliest, latest, known = p.Clock.When(t.Doubt)
	if shown := time.UnixMicro(t.Doubt.Wall); known && shown.After(latest) && p.Clock.MayHaveBeenRight(t.Doubt) {
		latest = shown
	}
	if started, may := p.Clock.MayHaveBeenPutRight(t.Doubt); known && may && started.After(latest) {
		latest = started
	}
	return earliest, latest, known
}

// versionOf returns that of a pending profile, as the network's clock would have given it.
// It goes by the earliest time, or the profile could replace a later one.
func (p *Publisher) versionOf(t *task, profile *posting.Record) uint64 {
	version := profile.Version
	if _, signs := p.secretOf(profile.Author); !signs {
		return version
	}
	earliest, _, known := p.madeBetween(t)
	timed := max(uint64(earliest.UnixMilli()), t.Above+1)
	switch {
	case !known:
	case time.UnixMilli(int64(version)).Sub(earliest) > posting.ClockSlack && !t.Sent:
		version = timed
	case earliest.Sub(time.UnixMicro(t.Accepted)) > posting.ClockSlack:
		version = max(version, timed)
	}
	return max(version, t.Caution.Follows+1)
}

// savedVersion returns the version with which an ended job's profile went out.
// If another went in its place, it is at most that one's.
func (j *job) savedVersion() uint64 {
	own := j.subject
	if j.Rank == 0 { // the course has moved on
		own = j.record
	}
	return min(own.Version, cmp.Or(j.Seen(own.Author), own).Version)
}

// isOfDoubtfulAge reports whether the job's profile may be newer than its version says, and so than another device's.
func (j *job) isOfDoubtfulAge() bool {
	earliest, latest, _ := j.madeBetween(&j.task)
	return latest.Sub(earliest) > posting.ClockSlack && j.Shared(j.record.Author)
}

// mayStillCount reports whether only the member can tell if a version that is above the job's replaces it.
func (j *job) mayStillCount(newest *posting.Record) bool {
	if newest.IsRemoval() && j.Keeps&username != 0 {
		return false
	}
	_, latest, _ := j.madeBetween(&j.task)
	return j.isOfDoubtfulAge() && newest.Version <= uint64(latest.UnixMilli()) || j.passedOver(newest) != 0
}

// mayComeBefore reports whether the job's profile sets fields of an unseen version that is below it, and yet may be
// the later. To lower its own instead would let any older change replace it, though every clock was right.
func (j *job) mayComeBefore(lower *posting.Record) bool {
	if j.Doubt == nil || lower.Version <= max(j.Above, j.Caution.Follows, uint64(max(j.Doubt.Floor, 0)/1000)) {
		return false
	}
	_, may := j.Clock.MayHaveBeenPutRight(j.Doubt)
	return may && differing(j.base(), lower)&differing(j.subject, lower)&^j.footing.kept != 0
}

// passedOver returns the fields that the job's profile sets, and that a later version has otherwise.
// No version shows when its fields were set, so it may have them from a change that came before the job's.
func (j *job) passedOver(later *posting.Record) Fields {
	if j.Keeps == 0 && j.Rank == 0 || later.IsRemoval() {
		return 0
	}
	return (differing(j.subject, later)&^j.Keeps | j.undoneBy(later)) &^ j.caution.Load().Settled
}

// placeLast puts the task of a profile that has just been signed here after those that are pending.
func (p *Publisher) placeLast(t *task, profile *posting.Record) error {
	pending, err := p.pendingOrHeldProfiles(profile.Author)
	t.Rank = profile.Version
	for _, earlier := range pending {
		t.Rank = max(t.Rank, earlier.rank()+1)
		if !earlier.isHeld() && (earlier.Doubt == nil || p.Clock.Confirmed()) { // so it may be on its way out
			t.Above = max(t.Above, p.versionOf(&earlier.task, earlier.profile))
		}
	}
	return err
}

func (one pendingProfile) rank() uint64 { return cmp.Or(one.Rank, one.profile.Version) }

// byAge orders an author's pending profiles, oldest first, whether or not their versions have been put right yet.
func byAge(a, b pendingProfile) int { return cmp.Compare(a.rank(), b.rank()) }

// laterJob returns that of the author's latest profile, unless it is this one.
func (j *job) laterJob() *job {
	latest := j
	for _, other := range j.jobsOf(j.record.Author) {
		if other.record.Kind != posting.Profile || other.isHeld() {
			continue
		}
		if byAge(other.asBegun(), latest.asBegun()) > 0 {
			latest = other
		}
	}
	if latest == j {
		return nil
	}
	return latest
}

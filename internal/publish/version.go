package publish

import (
	"cmp"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
)

// A profile's version is the time at which it was made, so that the last change wins on any device. One that
// an unconfirmed clock gave is put right before it goes out.

// versionOf returns that of a pending profile, as the network's clock would have given it.
func (p *Publisher) versionOf(t *task, profile *posting.Record) uint64 {
	if _, signs := p.secretOf(profile.Author); !signs || t.Doubt == nil {
		return profile.Version
	}
	accepted, _, known := p.Clock.When(t.Doubt) // the earliest, or it could replace a later version
	if !known {
		return profile.Version
	}
	shown := time.UnixMicro(t.Accepted)
	version := uint64(accepted.UnixMilli())
	// It must stay above what it replaces, and the floor is all that is known of a clock that made no sense.
	mayFall := !t.Sent && version > t.Above && accepted.UnixMicro() > t.Doubt.Floor
	switch {
	case accepted.Sub(shown) > posting.ClockSlack:
		return max(profile.Version, version)
	case shown.Sub(accepted) > posting.ClockSlack && mayFall:
		return min(profile.Version, version)
	}
	return profile.Version
}

// byAge orders an author's pending profiles, oldest first, whether or not their versions have been put right yet.
func (p *Publisher) byAge(a, b pendingProfile) int {
	return cmp.Or(cmp.Compare(p.versionOf(&a.task, a.profile), p.versionOf(&b.task, b.profile)), cmp.Compare(a.profile.Version, b.profile.Version))
}

// laterJob returns that of the author's latest profile, unless it is this one.
func (j *job) laterJob() *job {
	latest := j
	for _, other := range j.jobsOf(j.record.Author) {
		if other.record.Kind != posting.Profile || other.isHeld() {
			continue
		}
		if j.byAge(pendingProfile{other.first, other.record}, pendingProfile{latest.first, latest.record}) > 0 {
			latest = other
		}
	}
	if latest == j {
		return nil
	}
	return latest
}

package publish

import (
	"cmp"
	"slices"

	"github.com/murmur-search/murmur/internal/posting"
)

// Two devices may each read a profile before the other's change arrives. Their quorums share a replica, which shows
// the first version to the writer of the second. One who is shown an earlier version signs a third, with the changes
// of both. One who is shown a later version asks the member, since that may have taken its changes back on purpose.

// footing is what a profile that was signed here rests on.
type footing struct {
	// base is the newest version that the network had before it went out, and kept are the fields that it has from that.
	base *posting.Record
	kept Fields
}

// lost returns the fields that an earlier version has changed, and that the device's own has undone unknowingly.
func (f footing) lost(own, other *posting.Record) Fields {
	if !other.Supersedes(f.base) || !own.Supersedes(other) || own.IsRemoval() {
		return 0
	}
	return differing(f.base, other) &^ differing(f.base, own) & f.kept
}

// withConcurrent takes in the versions that a step has met. The attempt ends if there is another record to send.
func (j *job) withConcurrent(r report) report {
	if j.Rank == 0 {
		return j.noteCrossing(r)
	}
	if j.footing.base == nil { // it was sent before a restart
		j.footing = footing{base: j.base(), kept: j.FromBase}
	}
	others := slices.DeleteFunc(slices.Clone(r.met), func(other *posting.Record) bool { return !rivals(j.subject, other) })
	if newest := Newest(others...); j.Sent && newest.Supersedes(j.subject) && j.passedOver(newest) != 0 {
		return report{err: j.holdSent(newest)}
	}
	if j.caution.Load().Outdone { // a third version could displace the device's later one
		return r
	}
	for _, other := range others {
		switch lost := j.footing.lost(j.subject, other); {
		case j.Sent && lost != 0:
			return report{err: cmp.Or(j.unite(other, lost), errAgain), met: r.met}
		case j.Sent, other.Supersedes(j.subject):
		case lost != 0: // the next attempt builds on it
			_, err := j.See([]*posting.Record{other})
			return report{err: cmp.Or(err, errAgain), met: r.met}
		default:
			j.footing.base = Newest(j.footing.base, other)
		}
	}
	return r
}

// holdSent asks the member about a profile that can no longer show, and so is as good as unsent.
func (j *job) holdSent(later *posting.Record) error {
	j.Former, j.Sent = append(j.Former, j.Record), false
	if err := j.save(); err != nil {
		return err
	}
	return j.holdBelow(later)
}

// unite carries on with a version above the job's, which has some fields of an earlier one.
func (j *job) unite(earlier *posting.Record, lost Fields) error {
	later := j.subject
	if earlier.IsRemoval() && lost&username != 0 {
		lost = allFields
	}
	signer, signs := j.secretOf(later.Author)
	if !signs {
		return errAgain
	}
	both := merge(draftOf(later), lost, draftOf(earlier))
	united, err := signer.WithPayload(both.Payload).Profile(later.Version+1, both.Username, both.DisplayName, both.Bio)
	if err != nil {
		return err
	}
	j.Former, j.Record, j.subject = append(j.Former, j.Record), united.Raw, united
	return j.save()
}

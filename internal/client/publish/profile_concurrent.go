package publish

import (
	"cmp"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// Two devices may each read a profile before the other's change arrives. Their quorums share a replica, which shows
// the first version to the writer of the second. One who is shown an earlier version signs a third, with the changes
// of both. One who is shown a later version asks the member, since that may have taken its changes back on purpose.

// footing is what a profile that was signed here rests on.
type footing struct {
	// base is the newest version that the network had before it went out, and kept are the fields that it has from that.
	base *posting.Record
	kept Fields
	// crossed are the versions between the two that it has since been shown, in their order.
	crossed []*posting.Record
	// replaced are its own forerunners.
	replaced []posting.Sum
}

// lost returns the fields that an earlier version has changed, and that the device's own has undone unknowingly.
func (f footing) lost(own, other *posting.Record) Fields {
	if !other.Supersedes(f.base) || !own.Supersedes(other) || own.IsRemoval() {
		return 0
	}
	return differing(f.base, other) & differing(own, other) & f.kept
}

// united returns the device's version with the changes of all that it has crossed.
func (f footing) united(own *posting.Record) api.ProfileDraft {
	all := draftOf(own)
	for i, other := range f.crossed {
		changed := differing(f.base, other)
		// A third version is one above its forerunner, whose stale fields only seemed to be changes.
		if i > 0 && f.crossed[i-1].Version+1 == other.Version && changed&^differing(f.crossed[i-1], other) != 0 {
			changed |= differing(f.crossed[i-1], other)
		}
		if other.IsRemoval() && changed&f.kept&username != 0 {
			return api.ProfileDraft{}
		}
		all = merge(all, changed&f.kept, draftOf(other))
	}
	return all
}

// adopted returns the fields that the device's version has from others, which it has displaced and so answers for.
func (f footing) adopted(own *posting.Record) Fields { return differing(f.base, own) & f.kept }

// withConcurrent takes in the versions that a step has met. The attempt ends if there is another record to send.
func (j *job) withConcurrent(r report) report {
	if j.Rank == 0 {
		j.landed.Store(j.anchored)
		return j.noteCrossing(r)
	}
	if j.footing.base == nil { // it was sent before a restart
		j.footing = footing{base: j.base(), kept: j.FromBase}
	}
	others := slices.DeleteFunc(slices.Clone(r.met), func(other *posting.Record) bool { return !rivals(j.subject, other) })
	if !j.Sent {
		return j.buildOn(others, r)
	}
	sent := j.subject
	if !j.caution.Load().Outdone { // or a third version could displace the device's later one
		if err := j.unite(others); err != nil {
			return report{err: err, met: r.met}
		}
	}
	if newest := Newest(others...); newest.Supersedes(j.subject) && j.passedOver(newest) != 0 {
		return report{err: j.holdSent(newest)}
	}
	j.anchored = j.anchored && j.subject == sent
	if j.landed.Store(j.anchored); j.subject != sent {
		return report{err: errAgain, met: r.met}
	}
	return r
}

// undoneBy returns the fields that the job's profile has adopted on its way, and that a later version has set back.
func (j *job) undoneBy(later *posting.Record) Fields {
	if later.IsRemoval() {
		return 0
	}
	return footing{base: j.base(), kept: j.FromBase}.adopted(j.subject) &^ differing(j.base(), later)
}

// buildOn takes in the versions that an unsent profile has met.
func (j *job) buildOn(others []*posting.Record, r report) report {
	for _, other := range others {
		switch {
		case other.Supersedes(j.subject):
		case j.footing.lost(j.subject, other) != 0: // the next attempt builds on it
			_, err := j.See([]*posting.Record{other})
			return report{err: cmp.Or(err, errAgain), met: r.met}
		default:
			j.footing.base = Newest(j.footing.base, other)
		}
	}
	return r
}

// lacksFooting reports whether an edit must not go out yet. The device's earlier version may have displaced another's,
// and is fit to build on only once the author's replicas have answered it.
func (j *job) lacksFooting(pending []pendingProfile) bool {
	if j.Rank == 0 || j.footing.kept == 0 {
		return false
	}
	isOnItsWay := func(other *job) bool {
		isSent := func(one pendingProfile) bool { return one.Sent && one.key == string(other.key) }
		return other != j && !other.landed.Load() && slices.ContainsFunc(pending, isSent)
	}
	author := j.record.Author
	return slices.ContainsFunc(j.jobsOf(author), isOnItsWay) || Newest(j.Seen(author)).Version > j.footing.base.Version
}

// holdSent asks the member about a profile that can no longer show, and so is as good as unsent.
func (j *job) holdSent(later *posting.Record) error {
	j.Former, j.Sent = append(j.Former, j.Record), false
	if err := j.save(); err != nil {
		return err
	}
	return j.holdBelow(later)
}

// unite carries on with a version above the job's, if that lacks the changes of some earlier ones.
func (j *job) unite(others []*posting.Record) error {
	own, f := j.subject, &j.footing
	for _, other := range others {
		isOwn := slices.Contains(f.replaced, other.Sum)
		isKnown := slices.ContainsFunc(f.crossed, func(r *posting.Record) bool { return r.Sum == other.Sum })
		if other.Supersedes(f.base) && own.Supersedes(other) && !isKnown && !isOwn {
			f.crossed = append(f.crossed, other)
		}
	}
	if len(f.crossed) == 0 || own.IsRemoval() {
		return nil
	}
	slices.SortFunc(f.crossed, func(a, b *posting.Record) int { return cmp.Compare(a.Version, b.Version) })
	signer, signs := j.secretOf(own.Author)
	if !signs {
		return errAgain
	}
	all := f.united(own)
	united, err := signer.WithPayload(all.Payload).Profile(own.Version+1, all.Username, all.DisplayName, all.Bio)
	if err != nil || differing(own, united) == 0 {
		return err
	}
	f.replaced = append(f.replaced, own.Sum)
	j.Former, j.Record, j.subject = append(j.Former, j.Record), united.Raw, united
	return j.save()
}

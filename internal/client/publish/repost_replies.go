package publish

import (
	"cmp"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// A reply names its parent by an ID, which a confirm can change. So it waits while a post that it names may yet be
// made anew on this device, and is made anew itself if that has been.

// followParents returns nil if a write may go on with the labels that it has.
func (j *job) followParents() error {
	post := j.record
	signer, signs := j.secretOf(post.Author)
	if !signs || !j.Stamped || !post.IsOriginal() || j.Sent || j.Adopted || j.isDuty() {
		return nil
	}
	labels := j.withCurrentIDs(post.Labels)
	if j.mayBeReposted(labels) {
		return errAgain
	} else if slices.Equal(labels, post.Labels) {
		return nil
	}
	anew, err := signer.Like(post).WithLabels(labels).InEpoch(post.ID.Epoch()).Post(post.ID.Time(), post.Text)
	if err != nil {
		return err
	}
	next := j.task // nobody has confirmed it, so whatever would hold it holds the other
	next.Record, next.Slot, next.Admission, next.Caution = anew.Raw, posting.Slot{}, nil, *j.caution.Load()
	return cmp.Or(j.unlessDropped(func() error { return j.giveWayTo(anew, next) }), errAgain)
}

// mayBeReposted reports whether labels name a post in the outbox whose date is in doubt, that has met a purge, or
// that is a reply to such a post.
func (p *Publisher) mayBeReposted(labels []string) (may bool) {
	seen := map[posting.ID]bool{}
	for ahead := slices.Clone(labels); len(ahead) > 0 && !may; ahead = ahead[1:] {
		_, id, found := posting.NamedIn(ahead[0])
		if !found || seen[id] {
			continue
		}
		seen[id] = true
		_ = p.ownTasks(&id, func(_ []byte, t task, r *posting.Record) bool { // a failed store also fails the reply
			if r.IsOriginal() && t.Stamped && !t.Sent {
				ahead = append(ahead, r.Labels...)
			}
			may = r.IsOriginal() && (t.Caution.Met.Covers(id) || !t.Sent && (t.Guessed || p.isAhead(r)))
			return !may
		})
		may = may || p.Current(id) != id // last, since a post leaves the outbox as it gets its successor
	}
	return may
}

// withCurrentIDs has labels name the posts that have taken the place of others.
func (p *Publisher) withCurrentIDs(labels []string) []string {
	labels = slices.Clone(labels)
	for i, label := range labels {
		if name, id, found := posting.NamedIn(label); found {
			labels[i] = name + ":" + p.Current(id).String()
		}
	}
	return labels
}

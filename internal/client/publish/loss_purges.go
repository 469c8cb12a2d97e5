package publish

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// An author's shard may have lost a purge, which a returner or a recheck can bring back at any time. So a post that is
// dated back into the gap takes an epoch that no such purge has, and the shard is told of that leap first.
// One that must keep its ID is signed as exempt instead.

// withLeap puts the leap that a backdated post has yet to pass in the place of what has come of its admission.
func (j *job) withLeap(r report) report {
	j.takeNetworksMark(r)
	post := j.subject
	if j.heardOfLoss || r.cutoff != nil && r.cutoff.ID.IsLeap() {
		j.followsLoss = j.followsLoss || !j.heardOfDoubt && j.hasBeenOnline()
	}
	if !j.mayBeLost(r) || r.cutoff != nil || j.unheard(post) == 0 || !j.heedsBegunPurges() {
		return r
	}
	signer, signs := j.secretOf(post.Author)
	if !signs || j.caution.Load().Insists {
		return r
	}
	if leap, err := j.Leap(j.ctx, signer, post.ID); err != nil || leap != nil {
		return report{err: errAgain, cutoff: leap}
	}
	return r
}

// Leap saves and returns the leap that a post has yet to pass, if its author's shard has a loss that calls for one.
func (p *Publisher) Leap(ctx context.Context, author posting.Signer, post posting.ID) (*posting.Record, error) {
	_, recalls := p.Locate(ctx, shard.Author(author.Key(), shard.Recalls), post)
	if recalls.Waits() {
		return nil, errAgain
	}
	// A gap's date can lie ahead, and no purge does.
	id := posting.LeapID(author.Key(), min(recalls.Gap().Until, p.Verifier.Now().Unix()))
	if !id.Covers(post) {
		return nil, nil
	}
	leap, _ := author.Tombstone(id) // which is the author's
	if err := p.SaveCutoff(ctx, leap); err != nil {
		return nil, err
	}
	return leap, nil
}

// passesAnnouncement reports whether the job's post keeps its ID in spite of one, since it had that before a loss.
func (j *job) passesAnnouncement(begun posting.ID) (bool, error) {
	if begun.IsLeap() && j.Exported {
		return true, nil
	}
	if !begun.IsLeap() && !j.heardOfLoss {
		return false, nil
	}
	return j.wasPublished(j.ctx, j.record, begun.IsLeap())
}

// followsLeap reports whether the job's post was taken after any purge that is lost in a leap's gap.
func (j *job) followsLeap(leap posting.ID) bool {
	return j.followsLoss || !j.Offline && !j.heardOfDoubt && uint64(j.Accepted) > leap.Until()
}

// exemptIfExposed comes before a post first goes out, if it has passed a leap or was confirmed under a flag.
// Later purges have higher epochs than a leap. Without one, only a note of the time tells them from a hidden one.
func (j *job) exemptIfExposed() error {
	signer, signs := j.secretOf(j.record.Author)
	insists := j.caution.Load().Insists && j.subject.IsOriginal()
	if !signs || j.Sent || !j.metLeap && !insists {
		return nil
	}
	post, err := signer.Exempt(j.subject)
	if err == nil && insists && post.IsExempt() {
		// A purge that has begun since the confirm must take the post, however long that has waited.
		since := time.UnixMicro(min(cmp.Or(j.caution.Load().Since, j.Accepted), j.Verifier.Now().UnixMicro()))
		note, _ := signer.Tombstone(posting.SinceID(post.Author, post.ID, since)) // which is the author's
		err = j.SaveCutoff(j.ctx, note)
	}
	if err == nil {
		j.Record, j.subject = post.Raw, post
	}
	return err
}

// takeNetworksMark is for a draft that another device has published under a flag. The receipt must have the mark if
// that has, or an edit that is made offline would lack it.
func (j *job) takeNetworksMark(r report) {
	isThere := r.admission != nil && r.admission.Slot.Number == wire.FreeSlot
	if isThere && j.heardOfDoubt && j.subject.IsOriginal() && j.heedsBegunPurges() {
		found, _ := j.Find(j.ctx, shard.Author(j.record.Author, shard.Posts), j.record.ID)
		j.subject = markedOf(j.subject, found)
		j.Record = j.subject.Raw
	}
}

// markedOf returns a post, or the same one as another device has signed it if that is exempt.
func markedOf(post, other *posting.Record) *posting.Record {
	if other != nil && other.IsExempt() && other.Sum == post.Sum && other.ID == post.ID {
		return other
	}
	return post
}

// wasPublished looks under a post's words, for when its author's shard may have lost it. ifUnknown is the answer if
// all of those have a loss too. A leap then takes it for published, or their holders' return could double it.
func (p *Publisher) wasPublished(ctx context.Context, post *posting.Record, ifUnknown bool) (was bool, err error) {
	if p.SavedPost(post.ID) != nil || p.Undelivered(post.ID) != nil { // whose delete is pending here
		return true, nil
	}
	trace, isNew, err := p.sureTraceOf(ctx, post)
	return trace != nil || ifUnknown && !isNew && err == nil, err
}

// BeforeLeap returns what a post's draft was published as before a loss of its author's shard, or else the post.
// exported is its ID in an export, or zero.
func (p *Publisher) BeforeLeap(
	ctx context.Context, author posting.Signer, post *posting.Record, exported posting.ID,
) (*posting.Record, error) {
	epochs, leapt := []uint16{0, exported.Epoch()}, false
	var lowest uint16 // that passes the purges which have begun
	for _, cutoff := range p.purgesOf(post.Author) {
		switch {
		case post.ID.Order() >= cutoff.Until():
			continue
		case cutoff.IsLeap():
			leapt = true
		default:
			lowest = max(lowest, cutoff.PurgeEpoch())
		}
		epochs = append(epochs, cutoff.PurgeEpoch())
	}
	if !leapt {
		return post, nil
	}
	slices.Sort(epochs)
	for _, epoch := range slices.Compact(epochs) {
		earlier, err := author.Like(post).InEpoch(epoch).Post(post.ID.Time(), post.Text)
		switch {
		case err != nil || epoch >= post.ID.Epoch():
			return post, err
		case earlier.ID == exported && epoch >= lowest:
			return earlier, nil
		case p.IsPurged(post.Author, earlier.ID):
			continue
		}
		if was, err := p.wasPublished(ctx, earlier, epoch >= lowest); was || err != nil {
			return earlier, err
		}
	}
	return post, nil
}

package publish

import (
	"cmp"
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// An edit is a profile that keeps some fields of the version before it. Until it is sent, that version may turn out to
// be another: one that was saved elsewhere, or the one before an edit that is cancelled. So it is signed anew just before it goes.

// Fields is a set of a profile's fields.
type Fields uint8

const (
	username Fields = 1 << iota
	displayName
	bio
	payload

	allFields = username | displayName | bio | payload
)

// ErrNoUsername refuses an edit of a profile that does not exist.
var ErrNoUsername = api.Errorf(api.ErrInvalid, "a new profile needs a username")

// KeptBy returns the fields that a change leaves as they are.
func KeptBy(change api.ProfileChange) (kept Fields) {
	for field, unset := range map[Fields]bool{
		username: change.Username == nil, displayName: change.DisplayName == nil, bio: change.Bio == nil, payload: change.Payload == nil,
	} {
		if unset && !change.Remove {
			kept |= field
		}
	}
	return kept
}

// Newest returns the version that supersedes the others, or an empty one if all are nil.
func Newest(versions ...*posting.Record) *posting.Record {
	newest := &posting.Record{}
	for _, version := range versions {
		if version != nil && version.Supersedes(newest) {
			newest = version
		}
	}
	return newest
}

// Update is a signed profile, and what its writer knows of it.
type Update struct {
	Profile *posting.Record
	// Former are the versions that may be on some shard.
	Former []*posting.Record
	// Keeps makes it an edit. It needs the author's secret here.
	Keeps Fields
	// ByClock says that the member has just made it, and that its version follows the clock. It needs the secret too.
	ByClock bool
	// Builds says that it has fields of the version before, and cannot be signed anew.
	Builds bool
	// AppBase is set when an app first submits it, to the newest version that is known here, sent or not.
	AppBase *posting.Record
	// Current is the network's version, if Sure says that this has just been read.
	Current *posting.Record
	Sure    bool
	// Alongside, if set, is written with it.
	Alongside func(store.Writer) error
}

// Profile publishes a profile, also to the shards of the former ones' names. It calls decided once that
// is kept or refused, and the next update can build on it.
func (p *Publisher) Profile(ctx context.Context, u Update, origin Origin, decided func()) (api.ProfileReceipt, error) {
	t := task{Record: u.Profile.Raw, Keeps: u.Keeps, Builds: u.Builds, Above: Newest(u.Former...).Version}
	if u.AppBase != nil {
		t.Base, t.Awaited = u.AppBase.Raw, true
	}
	if u.ByClock {
		t.Base = Newest(u.Former...).Raw
	}
	for i, old := range u.Former {
		if !old.SameNames(u.Profile) && !slices.ContainsFunc(u.Former[:i], old.SameNames) {
			t.Former = append(t.Former, old.Raw)
		}
	}
	if u.ByClock {
		if err := p.placeLast(&t, u.Profile); err != nil {
			return api.ProfileReceipt{}, err
		}
	}
	if u.Sure {
		origin.current = Newest(u.Current)
	}
	j, err := p.submit(t, u.Profile, origin, u.Alongside)
	if err != nil {
		return api.ProfileReceipt{}, err
	}
	_ = j.awaitFate(ctx, AskedAt(ctx)) // await says so again
	decided()
	state, err := j.await(ctx)
	if err != nil {
		return api.ProfileReceipt{}, err
	}
	if state == api.Saved && j.cutOff { // it was kept before the removal was known
		return api.ProfileReceipt{}, ErrNoUsername
	}
	if _, undoes := p.Mended(u.Profile); state == api.Saved && j.overtaken || undoes {
		return api.ProfileReceipt{}, api.ErrOvertaken
	}
	receipt := api.ProfileReceipt{Key: u.Profile.Author.String(), Version: u.Profile.Version, State: state}
	if state == api.Saved && u.ByClock {
		receipt.Version = j.savedVersion()
	}
	return receipt, nil
}

// pendingProfile is a version in the outbox.
type pendingProfile struct {
	task
	profile *posting.Record
	key     string
}

func (j *job) asBegun() pendingProfile { return pendingProfile{j.first, j.record, string(j.key)} }

// pendingProfiles returns an author's, oldest first. One that is held may have been cancelled, so nothing builds on it.
// Nor does anything on one that is replaced.
func (p *Publisher) pendingProfiles(author posting.Key) ([]pendingProfile, error) {
	all, err := p.pendingOrHeldProfiles(author)
	return slices.DeleteFunc(all, pendingProfile.isHeld), err
}

func (one pendingProfile) isHeld() bool { return one.Caution.hold() != "" }

func (p *Publisher) pendingOrHeldProfiles(author posting.Key) (pending []pendingProfile, err error) {
	err = p.ownTasks((*posting.ID)(&author), func(key []byte, t task, record *posting.Record) bool {
		if !t.Caution.isReplaced() {
			pending = append(pending, pendingProfile{t, record, string(key)})
		}
		return true
	})
	slices.SortFunc(pending, byAge)
	return pending, err
}

// PendingProfiles returns the versions of an author's profile that are in the outbox. The unsent ones may yet be cancelled.
func (p *Publisher) PendingProfiles(author posting.Key) (sent, unsent []*posting.Record, err error) {
	pending, err := p.pendingProfiles(author)
	for _, one := range pending {
		if one.Sent {
			sent = append(sent, one.profile)
		} else {
			unsent = append(unsent, one.profile)
		}
	}
	return sent, unsent, err
}

// isBuiltOn reports whether a version's fields may have gone into a later one for good.
func (p *Publisher) isBuiltOn(profile *posting.Record) bool {
	pending, err := p.pendingProfiles(profile.Author) // first, since a profile is seen before it leaves the outbox
	builds := func(later pendingProfile) bool {
		return later.profile.Version > profile.Version && (later.Builds || later.Sent && later.Keeps != 0)
	}
	return err != nil || slices.ContainsFunc(pending, builds) || Newest(p.Seen(profile.Author)).Version > profile.Version
}

// readyProfile settles what is to go out for a profile that has not been sent.
func (j *job) readyProfile() error {
	profile, current := j.subject, j.justRead
	j.justRead, j.takenIn = nil, nil
	if later := j.laterJob(); later != nil {
		return j.leaveTo(later)
	}
	if j.Caution = *j.caution.Load(); j.Caution.isReplaced() {
		return errNeedless
	}
	version, base := j.versionOf(&j.task, profile), &posting.Record{}
	j.footing = footing{base: j.base(), kept: j.leaves()}
	if j.leaves() != 0 || j.isOfDoubtfulAge() {
		newest, err := j.newestProfile(profile.Author, current)
		if err != nil {
			return err
		}
		if newest.Version > version || newest.Version == version && newest.Supersedes(profile) {
			return j.giveWay(newest)
		}
		j.Keeps &^= j.undoneBy(newest)
		j.footing, j.FromBase = footing{base: newest, kept: j.leaves()}, 0
		if base, err = j.withEarlierEdits(newest, profile); err != nil {
			return err
		}
		if j.mayComeBefore(newest) && j.mayStillCount(newest) {
			return j.holdBelow(newest)
		}
	}
	rebased, err := j.applied(profile, j.leaves(), base, version)
	switch {
	case err != nil:
		return err
	case rebased == base: // the profile has been removed, and stays so
		j.refuse(ErrNoUsername)
		j.cutOff = true
		return errNeedless
	case rebased.Sum == profile.Sum:
		return nil
	}
	j.Record, j.subject, j.Rank = rebased.Raw, rebased, cmp.Or(j.Rank, profile.Version)
	return j.save()
}

// leaveTo waits for a later profile, which takes in this one's changes unless another device has overtaken them.
func (j *job) leaveTo(later *job) error {
	select {
	case <-later.done:
		if later.saved && !later.cutOff && j.caution.Load().isReplaced() {
			return errNeedless
		}
	case <-j.cautionChanged:
	case <-j.ctx.Done():
	}
	return errAgain
}

// giveWay carries on with a version that is above the job's, or else holds the job for its member.
func (j *job) giveWay(newest *posting.Record) error {
	if !j.mayStillCount(newest) {
		j.moveOn(newest)
		return nil
	}
	return j.holdBelow(newest)
}

// unlessOvertaken holds a profile that was not read before its admission, if that has shown a version to ask about.
func (j *job) unlessOvertaken(r report) report {
	if j.subject.Kind != posting.Profile || j.Sent || j.isDuty() {
		return r
	}
	for _, other := range r.met {
		if rivals(j.subject, other) && other.Supersedes(j.subject) && j.mayStillCount(other) {
			return report{err: j.holdBelow(other)}
		}
	}
	return r
}

func (j *job) holdBelow(newest *posting.Record) error {
	_, err := j.See([]*posting.Record{newest})
	err = cmp.Or(err, j.seeThrough(newest),
		j.changeCaution(func(c caution) caution { return c.overtakenBy(newest.Version) }))
	for _, waiting := range j.jobsOf(j.record.Author) {
		waiting.cautionChanged.Raise()
	}
	return cmp.Or(err, errAgain)
}

// newestProfile returns the newest version that may show. current is the network's, if known.
func (j *job) newestProfile(author posting.Key, current *posting.Record) (*posting.Record, error) {
	if current == nil {
		var sure bool
		// Without a quorum, only a device that is its identity's only one knows that nothing newer was saved.
		if current, sure = j.FindProfile(j.ctx, author); !sure && (current == nil || j.Shared(author)) {
			return nil, errAgain
		}
	}
	sent, _, err := j.PendingProfiles(author) // first, since a profile is seen before it leaves the outbox
	return Newest(append(sent, current, j.Seen(author))...), err
}

// withEarlierEdits applies to the newest version those in the outbox that lie between it and an edit.
func (j *job) withEarlierEdits(newest, edit *posting.Record) (*posting.Record, error) {
	pending, err := j.pendingProfiles(edit.Author)
	base := newest
	for _, one := range pending {
		earlier := byAge(one, pendingProfile{task: j.task, profile: edit}) < 0
		follows := len(j.takenIn) > 0 || j.versionOf(&one.task, one.profile) > newest.Version
		if version := one.profile.Version; err == nil && earlier && follows {
			base, err = j.applied(one.profile, one.leaves(), base, version)
			j.takenIn, j.footing.kept = append(j.takenIn, version), j.footing.kept&one.leaves()
		}
	}
	if seen := Newest(j.Seen(edit.Author)); err == nil && seen.Supersedes(newest) {
		return nil, errAgain // one of those has been saved meanwhile
	}
	return base, err
}

// applied signs an edit anew, with the fields that it keeps taken from base. It returns base if that would leave no username.
func (j *job) applied(edit *posting.Record, keeps Fields, base *posting.Record, version uint64) (*posting.Record, error) {
	signer, ok := j.secretOf(edit.Author)
	switch {
	case keeps == 0 && version == edit.Version:
		return edit, nil
	case keeps&username != 0 && base.Username == "":
		return base, nil
	case !ok:
		return nil, errAgain
	}
	merged := merge(draftOf(edit), keeps, draftOf(base))
	return signer.WithPayload(merged.Payload).Profile(version, merged.Username, merged.DisplayName, merged.Bio)
}

func draftOf(profile *posting.Record) api.ProfileDraft {
	return api.ProfileDraft{Username: profile.Username, DisplayName: profile.DisplayName, Bio: profile.Text, Payload: profile.Payload}
}

func differing(a, b *posting.Record) (fields Fields) {
	for field, differs := range map[Fields]bool{
		username: a.Username != b.Username, displayName: a.DisplayName != b.DisplayName,
		bio: a.Text != b.Text, payload: !slices.Equal(a.Payload, b.Payload),
	} {
		if differs {
			fields |= field
		}
	}
	return fields
}

// merge gives an edit the fields that it keeps.
func merge(edit api.ProfileDraft, keeps Fields, base api.ProfileDraft) api.ProfileDraft {
	if edit.Username == "" && keeps&username == 0 {
		return api.ProfileDraft{} // a removal keeps nothing
	}
	from := func(field Fields) api.ProfileDraft {
		if keeps&field != 0 {
			return base
		}
		return edit
	}
	return api.ProfileDraft{Username: from(username).Username, DisplayName: from(displayName).DisplayName, Bio: from(bio).Bio, Payload: from(payload).Payload}
}

// foreseen returns a pending profile as it would go out now. An unsent edit's own record may have fields of one that is cancelled.
func (p *Publisher) foreseen(profile *posting.Record, keeps Fields) api.ProfileDraft {
	pending, _ := p.pendingProfiles(profile.Author) // a failed store has failed the listing
	newest := Newest(p.Seen(profile.Author))
	for _, one := range pending {
		if base, err := posting.Parse(one.Base); err == nil {
			newest = Newest(newest, base)
		}
	}
	draft := draftOf(newest)
	for _, one := range pending {
		replaced := p.versionOf(&one.task, one.profile) <= newest.Version
		switch {
		case one.profile.Sum == profile.Sum && (one.Sent || replaced):
			return draftOf(profile)
		case one.profile.Sum == profile.Sum:
			return merge(draftOf(profile), one.leaves(), draft)
		case replaced:
		case one.Sent:
			draft = draftOf(one.profile)
		default:
			draft = merge(draftOf(one.profile), one.leaves(), draft)
		}
	}
	if draft.Username == "" {
		return draftOf(profile)
	}
	return merge(draftOf(profile), keeps, draft) // it is held
}

package publish

import (
	"cmp"
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/profile"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// This file lets callers add, list, confirm and cancel the edits of a profile. Package profile has the rules.

// Update is an edit that a device has accepted.
type Update struct {
	// Profile is what the edit is expected to give. It is signed anew before it goes out, if the secret is here.
	Profile *posting.Record
	// Edit is empty if the profile's fields are public already. It then goes out as it is.
	Edit profile.Edit
	// Former are the versions that may be on some shard.
	Former []*posting.Record
	// Current is the network's version, if Sure says that this has just been read.
	Current *posting.Record
	Sure    bool
	// ByApp says that an app has signed the profile, and may repeat its request.
	ByApp bool
}

// Profile publishes an update. It calls decided once that is kept or refused, and the next can build on it.
func (p *Publisher) Profile(ctx context.Context, u Update, decided func()) (api.ProfileReceipt, error) {
	t, origin := task{Record: u.Profile.Raw, Edit: &u.Edit, Sent: u.Edit.IsEmpty()}, Origin{New: !u.ByApp}
	t.Taken = p.thisMoment()
	for i, old := range u.Former {
		if !old.SameNames(u.Profile) && !slices.ContainsFunc(u.Former[:i], old.SameNames) {
			t.Former = append(t.Former, old.Raw)
		}
	}
	if u.Sure {
		origin.current = cmp.Or(u.Current, &posting.Record{})
	}
	var note func(store.Writer) error
	if u.ByApp {
		note = func(w store.Writer) error { return w.Put(store.Meta, editKey(u.Profile.Sum), []byte{1}) }
	}
	j, err := p.submit(t, u.Profile, origin, note)
	if err != nil {
		return api.ProfileReceipt{}, err
	}
	_ = j.awaitFate(ctx, AskedAt(ctx)) // await says so again
	decided()
	state, err := j.awaitEdit(ctx)
	if err != nil {
		return api.ProfileReceipt{}, err
	}
	receipt := api.ProfileReceipt{Key: u.Profile.Author.String(), Version: u.Profile.Version, State: state}
	if state == api.Saved && j.Sent {
		receipt.Version = max(receipt.Version, j.planned.Fields.Version())
	}
	return receipt, nil
}

// awaitEdit is await. An edit that a later one has carried is not saved while that one is held.
func (j *job) awaitEdit(ctx context.Context) (api.State, error) {
	state, err := j.await(ctx)
	isLater := func(other *job) bool { return other.editID() > j.editID() }
	if state == api.Saved && j.editID() != 0 && !j.Sent && slices.ContainsFunc(j.jobsOf(j.record.Author), isLater) {
		state = api.Pending
	}
	return state, err
}

func editKey(sum posting.Sum) []byte { return append([]byte(metakey.EditPrefix), sum[:]...) }

// TookProfile reports whether an app's profile has been accepted here, and not cancelled.
func (p *Publisher) TookProfile(signed *posting.Record) bool {
	noted, _ := store.Get(p.Store, store.Meta, editKey(signed.Sum)) // a failed store takes no writes
	return noted != nil
}

// sentKey is that of an author's profile.Sent. It is erased with the notes of their former names.
func sentKey(author posting.Key) []byte { return FormerNamesPrefix(author) }

// Device returns what this peer knows of a profile, and the versions that may be on some shard. current may be nil.
func (p *Publisher) Device(
	author posting.Key, current *posting.Record,
) (d profile.Device, public []*posting.Record, err error) {
	err = p.Store.View(func(tx store.Reader) error {
		ownTasksIn(tx, (*posting.ID)(&author), func(_ []byte, t task, record *posting.Record) bool {
			if t.Sent {
				public = append(public, record)
			}
			d.Edits = append(d.Edits, profile.Pending{Edit: t.edit(), Sent: t.Sent, Held: t.Caution.hold() != ""})
			return true
		})
		if sent := tx.Get(store.Meta, sentKey(author)); sent != nil {
			return cbor.Unmarshal(sent, &d.Sent)
		}
		return nil
	})
	slices.SortFunc(d.Edits, func(a, b profile.Pending) int { return cmp.Compare(a.ID, b.ID) })
	// The outbox is read first, since a profile is seen before it leaves that.
	for _, known := range []*posting.Record{current, p.Seen(author)} {
		if known != nil && known.Kind == posting.Profile {
			public = append(public, known)
		}
	}
	for _, version := range public {
		d.Public = d.Public.Merge(version.Fields())
	}
	return d, public, err
}

// edit is empty for any write but an edit of a profile. A confirmed one replaces what its device had seen by then.
func (t *task) edit() (e profile.Edit) {
	if t.Edit != nil {
		e = *t.Edit
		e.Seen = cmp.Or(t.Caution.Follows, e.Seen)
	}
	return e
}

func (j *job) editID() uint64 { return j.first.edit().ID }

func byCounter(a, b profile.Mark) int { return cmp.Compare(a.Counter, b.Counter) }

// describeEdit completes the listing of an edit with the profile as it would go out now.
func (p *Publisher) describeEdit(write *api.PendingWrite, t task, record *posting.Record) {
	d, _, _ := p.Device(record.Author, nil) // a failed store has failed the listing
	e, fields := t.edit(), record.Fields().Shown()
	if !t.Sent {
		if d.Public.Version() < slices.MaxFunc(e.Seen[:], byCounter).Counter {
			d.Public = fields // the version that the edit was made on was read, and never shown
		}
		e = d.Sent.Left(e)
		fields = d.ForeseenWith(e)
	}
	write.Profile, write.Sets = new(profile.Draft(fields)), e.Sets()
	if !e.Removes() { // a profile without a username would read as a removal
		write.Profile.Username = cmp.Or(write.Profile.Username, record.Username)
	}
	write.Cancellable = write.Cancellable && !d.IsCarried(t.edit())
}

var (
	errCarried = api.Errorf(api.ErrConflict, "too late to cancel: a later change has carried or replaced this one")
	errWentOut = api.Errorf(api.ErrConflict,
		"the change is no longer pending, but it had gone out before it was held, so it may have shown")
	errRemoved = api.Errorf(api.ErrConflict,
		"the profile has been removed, and this change names no username; set one first, or cancel the change")
	errOutranked = api.Errorf(api.ErrConflict,
		"a later change has set the same field, and only the app can sign this one anew; cancel it, and make it again")
)

// awaitConfirmed is awaitEdit, and says why if an edit is held again that no confirmation can let go.
func (j *job) awaitConfirmed(ctx context.Context) (api.State, error) {
	state, err := j.awaitEdit(ctx)
	if err = cmp.Or(err, j.checkConfirmable()); err != nil {
		return "", err
	}
	return state, nil
}

func (j *job) checkConfirmable() error {
	if j.hold() != api.ByProfile {
		return nil
	}
	t, err := j.savedTask()
	if err != nil {
		return err
	}
	d, _, err := j.Device(j.record.Author, nil)
	e := d.Sent.Left(t.edit())
	if _, signs := j.secretOf(j.record.Author); signs && !e.Lost(d.ForeseenWith(e)).IsEmpty() {
		return errRemoved
	} else if signed, _ := posting.Parse(t.Record); !signs && !e.Lost(d.Public.Merge(signed.Fields())).IsEmpty() {
		return errOutranked
	}
	return err
}

func (j *job) cancelProfile(ctx context.Context) error {
	done, err := j.TakeTurn(ctx, j.record.Author.String()) // as an update does
	if err != nil {
		return err
	}
	defer done()
	sent, err := j.takeSendingTurn(ctx)
	if err != nil {
		return err
	}
	defer sent()
	t, err := j.savedTask()
	if err != nil {
		return err
	}
	d, _, err := j.Device(j.record.Author, nil)
	if err != nil || d.IsCarried(t.edit()) {
		return cmp.Or(err, errCarried)
	}
	forgetNote := func(w store.Writer, _ task) error {
		return w.Delete(store.Meta, editKey(posting.Sum(j.key[len(j.record.ID):])))
	}
	if err = j.leaveOutbox(forgetNote); err == nil && d.Sent.Has(j.editID()) {
		return errWentOut
	}
	return err
}

// olderEdit is how a task in a store of up to version 4 describes an edit.
type olderEdit struct {
	// Keeps and Settled have a bit for each field that it does not set.
	Keeps   uint8 `cbor:"12,keyasint"`
	Caution struct {
		Settled uint8 `cbor:"12,keyasint"`
		// Follows is the version over which it was confirmed.
		Follows uint64 `cbor:"7,keyasint"`
	} `cbor:"22,keyasint"`
	// Doubt is set if its version is by a clock that was not confirmed, and Above is the newest that its device knew.
	Doubt cbor.RawMessage `cbor:"14,keyasint"`
	Above uint64          `cbor:"15,keyasint"`
	// Rank orders those that were signed here. It is 0 once another version has taken the place of one.
	Rank uint64 `cbor:"30,keyasint"`
}

// upgradeEdit gives a profile in such a task its edit.
func (t *task) upgradeEdit(encoded []byte, record *posting.Record) {
	if t.Edit != nil || t.isDuty() || record.Kind != posting.Profile {
		return
	}
	var old olderEdit
	_ = cbor.Unmarshal(encoded, &old) // the first release's tasks have none of it
	t.Edit = &profile.Edit{ID: cmp.Or(old.Rank, record.Version)}
	replacesBelow := max(old.Above, old.Caution.Follows) + 1
	if old.Doubt == nil { // that release let the later version win
		replacesBelow = max(replacesBelow, record.Version)
	}
	for i, field := range record.Fields() {
		t.Edit.Seen[i].Counter = replacesBelow
		if (old.Keeps|old.Caution.Settled)>>i&1 == 0 && (!t.Sent || old.Rank != 0) {
			t.Edit.Settings[i] = profile.Setting{By: t.Edit.ID, Value: cbor.ByteString(field.Value)}
		}
	}
}

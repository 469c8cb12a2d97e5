package profile

import (
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// ErrNoUsername refuses an edit of a profile that does not exist.
var ErrNoUsername = api.Errorf(api.ErrInvalid, "a new profile needs a username")

// Device is what one device knows of one profile.
type Device struct {
	// Public merges all the versions that it knows to have gone out, its own too.
	Public posting.Fields
	Sent   Sent
	// Edits are those in its outbox, oldest first.
	Edits []Pending
}

// Pending is an edit in the outbox.
type Pending struct {
	Edit
	// Sent says that it has gone out, and Held that it waits for the user.
	Sent, Held bool
}

// waiting returns what is left of the edits before one that will go out unless something stops them, oldest first.
func (d Device) waiting(before uint64) (edits []Edit) {
	for _, e := range d.Edits {
		if !e.Sent && !e.Held && e.ID < before {
			edits = append(edits, d.Sent.Left(e.Edit))
		}
	}
	return edits
}

// Foreseen returns the profile as it will be once the waiting edits are made.
func (d Device) Foreseen() posting.Fields {
	return d.ForeseenWith(Edit{ID: posting.MaxVersion + 1}).Shown()
}

// ForeseenWith returns the profile with an edit and the waiting ones before it that need no question.
// It may lack a username.
func (d Device) ForeseenWith(e Edit) posting.Fields {
	fields := d.Public
	for _, earlier := range d.waiting(e.ID) {
		if next := earlier.over(fields, 0); !d.conflicts(earlier) && !earlier.needsUsername(next) {
			fields = next
		}
	}
	return d.Sent.Left(e).over(fields, 0)
}

// Accept makes an edit of a change, and returns it with the profile that it is expected to give.
// now is the network's time in milliseconds, or 0. It only raises the counter, so that versions grow
// even if the device cannot read the last one.
func (d Device) Accept(change api.ProfileChange, now uint64) (Edit, posting.Fields, error) {
	values, err := valuesOf(change)
	if err != nil {
		return Edit{}, posting.Fields{}, err
	}
	e := Edit{ID: max(now, d.highest()+1), Seen: MarksOf(d.Public)}
	for i, value := range values {
		if value != nil {
			e.Settings[i] = Setting{By: e.ID, Value: cbor.ByteString(*value)}
		}
	}
	fields := e.over(d.Foreseen(), 0)
	if draft := Draft(fields); draft.Username == "" && change.Username == nil && !change.Remove {
		return e, fields, ErrNoUsername
	} else if _, err := posting.CheckProfile(draft.Username, draft.DisplayName, draft.Bio); err != nil && !change.Remove {
		return e, fields, api.Errorf(api.ErrInvalid, "%w", err)
	}
	return e, fields, nil
}

// highest is above or at every counter that the device has seen or given.
func (d Device) highest() uint64 {
	highest := d.Public.Version()
	for _, sent := range d.Sent {
		highest = max(highest, sent.With)
	}
	for _, e := range d.Edits {
		highest = max(highest, e.ID)
	}
	return highest
}

// valuesOf has nil for the fields that a change leaves alone.
func valuesOf(change api.ProfileChange) (values [len(posting.Fields{})]*string, err error) {
	if change.Remove {
		if change != (api.ProfileChange{Remove: true, As: change.As}) {
			return values, api.Errorf(api.ErrInvalid, "a change that removes the profile sets no fields")
		}
		change = api.ProfileDraft{}.Change()
	}
	values[posting.DisplayNameField], values[posting.BioField] = change.DisplayName, change.Bio
	if change.Username != nil {
		values[posting.UsernameField] = new(strings.TrimPrefix(strings.TrimSpace(*change.Username), "@"))
	}
	if change.Payload != nil {
		values[posting.PayloadField] = new(string(*change.Payload))
	}
	return values, nil
}

// SetsAll reports whether a change keeps no field of the version before it.
func SetsAll(change api.ProfileChange) bool {
	values, _ := valuesOf(change) // Accept reports a bad change
	return !slices.Contains(values[:], nil)
}

// AcceptSigned returns the edit that an app's profile makes. It carries the unsent ones that it was built on.
func (d Device) AcceptSigned(signed posting.Fields) Edit {
	e, merged := Edit{ID: signed.Version(), Seen: MarksOf(d.Public)}, d.Public.Merge(signed)
	for i, field := range signed {
		setting := Setting{By: field.Counter, Value: cbor.ByteString(field.Value)}
		setIt := func(earlier Pending) bool { return !earlier.Sent && earlier.Settings[i] == setting }
		if field.Counter == e.ID || merged[i] != d.Public[i] && slices.ContainsFunc(d.Edits, setIt) {
			e.Settings[i] = setting
		}
	}
	return e
}

// Plan is what goes out for an edit.
type Plan struct {
	// Edit has the settings of the earlier ones that it carries.
	Edit   Edit
	Fields posting.Fields
}

// Plan applies an unsent edit to the public profile, with the waiting ones before it that need no question.
// It reports false if the edit must be held. made is the edit's date in milliseconds, if Accept was not told it.
func (d Device) Plan(e Edit, made uint64) (_ Plan, ok bool) {
	if e = d.Sent.Left(e); e.IsEmpty() || d.conflicts(e) {
		return Plan{Edit: e}, e.IsEmpty()
	}
	own := e
	for _, earlier := range slices.Backward(d.waiting(e.ID)) {
		earlier = earlier.without(func(i int, s Setting) bool { return e.Settings[i].By > s.By })
		for i, setting := range earlier.Settings {
			if setting.By != 0 && !d.conflicts(earlier) {
				e.Settings[i] = setting
			}
		}
	}
	fields := e.over(d.Public, max(e.ID, made, d.Public.Version()+1)).Shown()
	return Plan{e, fields}, !own.needsUsername(fields)
}

// PlanSigned is Plan for an app's profile, which cannot be signed anew. So it is also held if it would lose a field.
func (d Device) PlanSigned(e Edit, signed posting.Fields) (_ Plan, ok bool) {
	e = d.Sent.Left(e)
	return Plan{e, signed}, !d.conflicts(e) && e.Lost(d.Public.Merge(signed)).IsEmpty()
}

// conflicts reports whether another device has given one of an edit's fields another value, unseen by its user.
func (d Device) conflicts(e Edit) bool {
	shown := d.Public.Shown()
	return !e.without(func(i int, s Setting) bool {
		return e.Seen[i].covers(shown[i]) || d.Sent[i].Mark == markOf(shown[i]) || shown[i].Value == string(s.Value)
	}).IsEmpty()
}

// StaysHeld reports whether a held edit still has a field that its user must decide on. To have confirmed an earlier
// edit of that field is no answer, though the value that shows is then the device's own.
func (d Device) StaysHeld(e Edit) bool {
	return Device{Public: d.Public}.conflicts(d.Sent.Left(e))
}

// IsCarried reports whether it is too late to cancel an edit: later ones have gone out with all of its fields, or an
// app has signed what is left of it into one. Once its fields are set anew, nothing tells whether it had gone out.
func (d Device) IsCarried(e Edit) bool {
	left := d.Sent.Left(e)
	for i, setting := range left.Settings {
		carries := func(later Pending) bool { return later.ID > e.ID && later.Settings[i].By == e.ID }
		if setting.By != 0 && slices.ContainsFunc(d.Edits, carries) {
			return true
		}
	}
	return left.IsEmpty() && !e.IsEmpty()
}

// MayGo reports whether a plan still stands, which was made when the device was as before.
func (d Device) MayGo(p Plan, before Device) bool {
	stillWaits := func(e Edit) bool {
		return slices.ContainsFunc(d.waiting(p.Edit.ID), func(now Edit) bool { return now.ID == e.ID })
	}
	isGone := func(e Edit) bool { return !stillWaits(e) }
	return d.Sent == before.Sent && !slices.ContainsFunc(before.waiting(p.Edit.ID), isGone)
}

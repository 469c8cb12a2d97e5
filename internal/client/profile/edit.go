// Package profile decides what a device does with its user's edits of a profile. It is pure: the outbox keeps the
// edits, reads the network and sends the records.
//
// Versions that have gone out merge field by field (posting.Merge), so edits of different fields never lose each
// other. What is left to decide is an edit whose field another device has set meanwhile. Nothing can tell which of the
// two the user wants, so the edit is held until they say.
package profile

import (
	"crypto/sha256"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// fieldNames are the API's, in the order of posting.Fields.
var fieldNames = [len(posting.Fields{})]string{"username", "display_name", "bio", "payload"}

// Edit is one change of a profile that a device has accepted.
type Edit struct {
	_ struct{} `cbor:",toarray"`
	// ID orders the device's edits. It is also the lowest counter with which the edit goes out.
	ID uint64
	// Seen is the profile that the device knew when the user made or confirmed the edit, which may replace that.
	Seen     Marks
	Settings [len(posting.Fields{})]Setting
}

// Setting is what an edit does to one field.
type Setting struct {
	_ struct{} `cbor:",toarray"`
	// By is 0 if the edit leaves the field alone. Otherwise it is its ID, or that of an earlier edit that it carries.
	By    uint64
	Value cbor.ByteString
}

// Sets returns the names of the fields that the edit sets.
func (e Edit) Sets() (names []string) {
	for i, setting := range e.Settings {
		if setting.By != 0 {
			names = append(names, fieldNames[i])
		}
	}
	return names
}

// IsEmpty reports whether the edit sets nothing.
func (e Edit) IsEmpty() bool { return e.Settings == Edit{}.Settings }

// Lost returns the part of the edit that a profile does not show. A removed profile shows only a removal.
func (e Edit) Lost(fields posting.Fields) Edit {
	if e.needsUsername(fields) {
		return e
	}
	shown := fields.Shown()
	return e.without(func(i int, s Setting) bool { return shown[i].Value == string(s.Value) })
}

// Removes reports whether the edit removes the profile.
func (e Edit) Removes() bool {
	username := e.Settings[posting.UsernameField]
	return username.By != 0 && username.Value == ""
}

func (e Edit) needsUsername(fields posting.Fields) bool {
	return fields[posting.UsernameField].Value == "" && !e.Removes()
}

func (e Edit) without(drops func(field int, s Setting) bool) Edit {
	for i, setting := range e.Settings {
		if setting.By != 0 && drops(i, setting) {
			e.Settings[i] = Setting{}
		}
	}
	return e
}

// over applies the edit with counters of at least floor. What a removal has hidden does not come back.
func (e Edit) over(fields posting.Fields, floor uint64) posting.Fields {
	fields = fields.Shown()
	for i, setting := range e.Settings {
		if setting.By != 0 {
			fields[i] = posting.Field{Counter: max(setting.By, floor), Value: string(setting.Value)}
		}
	}
	return fields
}

// Draft returns the values of some fields.
func Draft(fields posting.Fields) api.ProfileDraft {
	return api.ProfileDraft{
		Username: fields[posting.UsernameField].Value, DisplayName: fields[posting.DisplayNameField].Value,
		Bio: fields[posting.BioField].Value, Payload: append([]byte(nil), fields[posting.PayloadField].Value...),
	}
}

// Mark tells one value of a field from all others. It keeps no text, which a removal must erase.
type Mark struct {
	_       struct{} `cbor:",toarray"`
	Counter uint64
	Digest  [8]byte
}

func markOf(field posting.Field) Mark {
	sum := sha256.Sum256([]byte(field.Value))
	return Mark{Counter: field.Counter, Digest: [8]byte(sum[:])}
}

// Marks are those of a profile's fields.
type Marks [len(posting.Fields{})]Mark

// MarksOf returns the marks of what a profile shows.
func MarksOf(fields posting.Fields) (marks Marks) {
	for i, field := range fields.Shown() {
		marks[i] = markOf(field)
	}
	return marks
}

// covers reports whether a field is the marked one, or an earlier one.
func (m Mark) covers(field posting.Field) bool {
	return field.Counter < m.Counter || markOf(field) == m
}

// Sent says, for each field, what a device has last sent. It goes to disk together with the decision to send.
type Sent [len(posting.Fields{})]sentField

type sentField struct {
	_ struct{} `cbor:",toarray"`
	// By is the edit that set the field, and With the one that carried it.
	By, With uint64
	Mark     Mark
}

// After takes in that an edit goes out in a profile with these fields.
func (s Sent) After(e Edit, fields posting.Fields) Sent {
	for i, setting := range e.Settings {
		if setting.By != 0 {
			s[i] = sentField{By: setting.By, With: e.ID, Mark: markOf(fields[i])}
		}
	}
	return s
}

// Has reports whether an edit is the last that has gone out with some field.
func (s Sent) Has(id uint64) bool {
	return slices.ContainsFunc(s[:], func(field sentField) bool { return field.With == id })
}

// Left returns the part of an edit that no later edit of the device has carried or replaced.
func (s Sent) Left(e Edit) Edit {
	return e.without(func(i int, setting Setting) bool {
		return s[i].By > setting.By || s[i].By == setting.By && s[i].With != e.ID
	})
}

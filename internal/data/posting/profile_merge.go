package posting

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
)

// The fields of a profile, as indexes of Fields.
const (
	UsernameField = iota
	DisplayNameField
	BioField
	PayloadField
)

// Field is one value of a profile. Its counter is above every counter that its writer had seen.
type Field struct {
	Counter uint64
	Value   string
}

// compare is positive if f wins. At one counter the lower value does, so a field can be erased without a new counter.
func (f Field) compare(other Field) int {
	return cmp.Or(cmp.Compare(f.Counter, other.Counter), strings.Compare(other.Value, f.Value))
}

// Fields is the state of a profile. States merge field by field, to one result in any order.
type Fields [4]Field

// Merge returns the winner of each field.
func (f Fields) Merge(other Fields) Fields {
	for i, field := range other {
		if field.compare(f[i]) > 0 {
			f[i] = field
		}
	}
	return f
}

// Covers reports whether other has nothing to add to f.
func (f Fields) Covers(other Fields) bool { return f.Merge(other) == f }

// Version is the highest counter.
func (f Fields) Version() uint64 { return slices.MaxFunc(f[:], Field.compare).Counter }

// Shown empties the values of a profile that has no username, and is thus removed.
func (f Fields) Shown() Fields {
	if f[UsernameField].Value == "" {
		for i := range f {
			f[i].Value = ""
		}
	}
	return f
}

// Fields returns a profile's state. That of nil is empty.
func (r *Record) Fields() (fields Fields) {
	if r == nil {
		return fields
	}
	if r.Parts != nil {
		for _, part := range r.Parts {
			fields = fields.Merge(part.Fields())
		}
		return fields
	}
	for i, value := range [...]string{r.Username, r.DisplayName, r.Text, string(r.Payload)} {
		if fields[i] = (Field{r.Version, value}); r.counters != nil {
			fields[i].Counter = r.counters[i]
		}
	}
	return fields
}

// Merge returns what two versions of a record come to. Either may be nil. It is a itself if b adds nothing, and
// otherwise b or a merged profile. A merged profile holds the signed versions that win a field, so it needs no secret.
func Merge(a, b *Record) *Record {
	switch {
	case b == nil, a != nil && (a.Sum == b.Sum || a.Supersedes(b)):
		return a
	case a == nil, b.Supersedes(a):
		return b
	}
	return mergedOf(slices.Concat(a.SignedParts(), b.SignedParts()))
}

// SignedParts returns the records that a profile's author has signed: its parts, or itself.
func (r *Record) SignedParts() []*Record {
	if r.Parts != nil {
		return r.Parts
	}
	return []*Record{r}
}

// compareProfiles is a total order in which a profile is above all that it covers. Of two with the same fields, a
// signed one is above a merged one, and that above one which is found by its username alone.
func compareProfiles(a, b *Record) int {
	form := func(r *Record) int {
		if r.UsernameOnly {
			return -len(Fields{}) - 1
		}
		return -len(r.Parts)
	}
	fa, fb := a.Fields(), b.Fields()
	return cmp.Or(
		slices.CompareFunc(fa[:], fb[:], Field.compare), cmp.Compare(form(a), form(b)), bytes.Compare(a.Sum[:], b.Sum[:]),
	)
}

// mergedOf makes the one merged profile of some signed ones, of which none covers all the others.
func mergedOf(signed []*Record) *Record {
	slices.SortStableFunc(signed, func(a, b *Record) int { return compareProfiles(b, a) })
	fields := (&Record{Parts: signed}).Fields()
	r := &Record{Kind: Profile, ID: signed[0].ID, Author: signed[0].Author, Version: fields.Version()}
	for i, field := range fields {
		wins := func(part *Record) bool { return part.Fields()[i] == field }
		if !slices.ContainsFunc(r.Parts, wins) {
			r.Parts = append(r.Parts, signed[slices.IndexFunc(signed, wins)])
		}
	}
	r.Raw = append(mergedHeader(r.Author), byte(len(r.Parts)))
	for _, part := range r.Parts {
		r.Raw = appendField(r.Raw, part.Raw)
	}
	shown := fields.Shown()
	r.Sum, r.Name, r.Username = SumOf(r.Raw), r.Parts[0].Name, r.Parts[0].Username
	r.DisplayName, r.Text = shown[DisplayNameField].Value, shown[BioField].Value
	r.Payload = append(r.Payload, shown[PayloadField].Value...)
	return r
}

func mergedHeader(author Key) []byte { return withCounters(header(Profile, author), 0, nil) }

// isMerged tells a merged profile without parsing it. Its size is bounded by those of its parts.
func isMerged(raw []byte) bool {
	if raw[signatureSize]&formatBits != formatFour || KindOf(raw) != Profile {
		return false
	}
	body, ok := bytes.CutPrefix(raw, mergedHeader(AuthorOf(raw)))
	return ok && len(body) > 0 && body[0] != 0
}

var errBadMerge = errors.New("the parts are not those of a merged profile")

// parseMerged takes only the bytes that Merge would make, so that the same parts always have the same sum.
func (r *Record) parseMerged(count int, body []byte) error {
	if count < 2 || count > len(Fields{}) {
		return errBadMerge
	}
	parts := make([]*Record, count)
	for i := range parts {
		raw, rest, ok := cutField(body)
		if !ok || len(raw) < headerSize || isMerged([]byte(raw)) {
			return errBadMerge
		}
		part, err := Parse([]byte(raw))
		if err != nil || part.Kind != Profile || part.Author != r.Author {
			return errBadMerge
		}
		parts[i], body = part, rest
	}
	merged := mergedOf(parts)
	if !bytes.Equal(merged.Raw, r.Raw) {
		return errBadMerge
	}
	*r = *merged
	return nil
}

func (v *Verifier) verifyParts(merged *Record) error {
	for _, part := range merged.Parts {
		if err := v.Verify(part); err != nil {
			return err
		}
	}
	return nil
}

package posting

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/murmur-search/murmur/internal/data/text"
)

// A profile has four fields, each with the counter of the change that set it. If all counters are the same, the record
// has format 1 or 2 and only one of them. In format 4 the body is one of
//
//	0 | counters (4 × 8) | length (2) | username | length (2) | display name | bio
//	n | n × (length (2) | signed profile)
//
// The second is a merged profile, which anybody can make and whose own signature is blank.

// Limits of a profile. Versions stay exact as JSON numbers.
const (
	MaxDisplayNameChars = 64
	MaxBioChars         = 300
	MaxVersion          = 1<<53 - 1
)

// UsernameOnly returns a signer whose profiles are as the first release made them.
func (s Signer) UsernameOnly() Signer {
	s.usernameOnly = true
	return s
}

// Profile signs a version of the signer's profile that sets every field.
func (s Signer) Profile(version uint64, username, displayName, bio string) (*Record, error) {
	return s.ProfileOf(Fields{{version, username}, {version, displayName}, {version, bio}, {version, string(s.payload)}})
}

// ProfileOf signs a profile with these fields.
func (s Signer) ProfileOf(fields Fields) (*Record, error) {
	version, payload := fields.Version(), []byte(fields[PayloadField].Value)
	values := appendField(appendField(nil, []byte(fields[UsernameField].Value)), []byte(fields[DisplayNameField].Value))
	values = append(values, fields[BioField].Value...)
	if !slices.ContainsFunc(fields[:], func(f Field) bool { return f.Counter != version }) {
		return s.sign(Profile, payload, append(binary.BigEndian.AppendUint64(nil, version), values...))
	} else if len(payload) > MaxPayload {
		return nil, errPayloadSize
	}
	raw := append(withCounters(header(Profile, s.Key()), s.nonce(), payload), 0)
	for _, field := range fields {
		raw = binary.BigEndian.AppendUint64(raw, field.Counter)
	}
	return s.finish(append(raw, values...))
}

// withCounters turns a header into that of a profile in format 4.
func withCounters(header []byte, nonce uint64, payload []byte) []byte {
	header = withExtra(header, nonce, payload)
	header[signatureSize] = byte(Profile)&^formatBits | formatFour
	return header
}

func (r *Record) parseProfile(format byte, body []byte) (err error) {
	r.ID = ID(r.Author)
	switch {
	case format == formatThree || len(body) <= 8:
		return ErrMalformed
	case format != formatFour:
		r.Version, r.UsernameOnly = binary.BigEndian.Uint64(body), format == formatOne
		err = r.parseValues(body[8:])
	case body[0] == 0:
		err = r.parseCounted(body[1:])
	default:
		err = r.parseMerged(int(body[0]), body[1:])
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

var errCutShort = errors.New("a field runs past the end")

func (r *Record) parseCounted(body []byte) error {
	r.counters = new([len(Fields{})]uint64)
	n, err := binary.Decode(body, binary.BigEndian, r.counters)
	if err != nil {
		return errCutShort
	}
	if r.Version = slices.Max(r.counters[:]); r.Version == slices.Min(r.counters[:]) {
		return errors.New("a profile whose counters are all the same has format 2")
	}
	return r.parseValues(body[n:])
}

func (r *Record) parseValues(body []byte) (err error) {
	for _, field := range []*string{&r.Username, &r.DisplayName} {
		var ok bool
		if *field, body, ok = cutField(body); !ok {
			return errCutShort
		}
	}
	r.Text = string(body)
	if r.Version > MaxVersion {
		return errors.New("the version is too high")
	}
	if r.Username == "" && r.DisplayName == "" && r.Text == "" && len(r.Payload) == 0 {
		return nil
	}
	r.Name, err = CheckProfile(r.Username, r.DisplayName, r.Text)
	return err
}

// IsRemoval reports whether r is a profile without a name, which takes the place of one that was removed.
func (r *Record) IsRemoval() bool { return r.Kind == Profile && r.Name == "" }

// CheckProfile checks a profile's fields against their limits, and returns the folded username.
func CheckProfile(username, displayName, bio string) (string, error) {
	switch {
	case !utf8.ValidString(displayName) || !utf8.ValidString(bio):
		return "", errors.New("the profile is not valid UTF-8")
	case utf8.RuneCountInString(displayName) > MaxDisplayNameChars:
		return "", fmt.Errorf("a display name holds at most %d characters", MaxDisplayNameChars)
	case utf8.RuneCountInString(bio) > MaxBioChars:
		return "", fmt.Errorf("a bio holds at most %d characters", MaxBioChars)
	}
	return text.FoldUsername(username)
}

package posting

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/murmur-search/murmur/internal/data/text"
)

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

// Profile signs a version of the signer's profile.
func (s Signer) Profile(version uint64, username, displayName, bio string) (*Record, error) {
	body := binary.BigEndian.AppendUint64(nil, version)
	for _, field := range []string{username, displayName} {
		body = append(binary.BigEndian.AppendUint16(body, uint16(len(field))), field...)
	}
	return s.sign(Profile, s.payload, append(body, bio...))
}

func (r *Record) parseProfile(format byte, body []byte) error {
	if format > formatTwo || len(body) <= 8 {
		return ErrMalformed
	}
	if err := r.parseProfileFields(body); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

func (r *Record) parseProfileFields(body []byte) (err error) {
	r.ID, r.Version, body = ID(r.Author), binary.BigEndian.Uint64(body), body[8:]
	for _, field := range []*string{&r.Username, &r.DisplayName} {
		var ok bool
		if *field, body, ok = cutField(body); !ok {
			return errors.New("a field runs past the end")
		}
	}
	r.Text, r.UsernameOnly = string(body), Kind(r.Raw[signatureSize]) == Profile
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

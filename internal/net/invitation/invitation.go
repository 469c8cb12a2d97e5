// Package invitation writes and reads the one string that takes a new peer into a network.
//
// It is the prefix and then, in base32, a CRC-32 and the CBOR that it covers. That is all letters and digits, so
// that a double click selects it and no chat program takes a part of it for markup.
package invitation

import (
	"encoding/base32"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
)

const (
	prefix = "murmurinvite"
	// SecretBytes is the size of a closed network's secret.
	SecretBytes = 32
	ticketBytes = 40
	// MaxAddresses keeps an invitation short enough to paste.
	MaxAddresses = 5

	alphabet = "abcdefghijklmnopqrstuvwxyz234567"
	// group is how many letters decode together.
	group = 8
)

var encoding = base32.NewEncoding(alphabet).WithPadding(base32.NoPadding)

// ErrDamaged never quotes the invitation, which may hold a secret.
var ErrDamaged = errors.New("the invitation is cut short or mistyped; copy all of it again, and put it in quotes")

// Invitation names a network and some of its peers.
type Invitation struct {
	_       struct{} `cbor:",toarray"`
	Network [16]byte
	// Secret is nil for an open network. It is a ticket that expires, or from an earlier release the secret itself.
	Secret []byte
	// Addresses are each a HOST:PORT.
	Addresses []string
}

// Encode returns the string to pass on.
func (i Invitation) Encode() string {
	body, _ := cbor.Marshal(i) // bytes and strings can always be encoded
	sum := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body))
	return prefix + encoding.EncodeToString(slices.Concat(sum, body))
}

var (
	address = regexp.MustCompile(`^[\w.-]+:\d+(,|$)`)
	// listed is one entry of a list of addresses. Its host is no mere number, as that of a time is.
	listed = regexp.MustCompile(`^(\[\S+\]|[\w.-]*[A-Za-z.][\w.-]*):\d+$`)
	// unnamed is an invitation that has lost its prefix. No part of a host's name is that long.
	unnamed = regexp.MustCompile(`(?i)[` + alphabet + `]{64}`)
)

// In reports whether text is meant to hold an invitation, whole or not. A HOST:PORT is none, whatever its name.
func In(text string) bool {
	if _, err := Parse(text); err == nil { // its checksum rules out chance
		return true
	}
	return (strings.Contains(letters(text), prefix) || unnamed.MatchString(text)) && !address.MatchString(text)
}

// Split cuts a list of addresses and invitations at its commas. A message around an invitation stays whole.
func Split(text string) []string {
	entries := strings.Split(text, ",")
	for i := range entries {
		entries[i] = strings.TrimSpace(entries[i])
	}
	isProse := func(entry string) bool {
		_, err := Parse(entry)
		return !listed.MatchString(entry) && (err != nil || strings.Contains(entry, " "))
	}
	if In(text) && slices.ContainsFunc(entries, isProse) {
		return []string{text}
	}
	return entries
}

// Parse reads the invitation in text, whatever surrounds it, and however it has been wrapped, quoted or capitalised.
func Parse(text string) (Invitation, error) {
	for rest, found := letters(text), true; found; { // the words around it may spell the prefix too
		_, rest, found = strings.Cut(rest, prefix)
		if i, err := decode(rest); err == nil {
			return i, nil
		}
	}
	return Invitation{}, ErrDamaged
}

// decode reads the invitation at the start of some letters.
func decode(encoded string) (Invitation, error) {
	encoded += strings.Repeat("a", group-len(encoded)%group) // CBOR says where it ends
	data, _ := encoding.DecodeString(encoded)                // whole groups of the alphabet always decode
	sum, body := binary.BigEndian.Uint32(data), data[crc32.Size:]
	var i Invitation
	rest, err := cbor.UnmarshalFirst(body, &i)
	if err != nil || crc32.ChecksumIEEE(body[:len(body)-len(rest)]) != sum ||
		i.Secret != nil && len(i.Secret) != SecretBytes && len(i.Secret) != ticketBytes ||
		len(i.Addresses) == 0 || len(i.Addresses) > MaxAddresses {
		return Invitation{}, ErrDamaged
	}
	return i, nil
}

// letters returns those of the alphabet that text has.
func letters(text string) string {
	return strings.Map(func(r rune) rune {
		if strings.ContainsRune(alphabet, r) {
			return r
		}
		return -1
	}, strings.ToLower(text))
}

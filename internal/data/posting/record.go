// Package posting defines the signed records that shards hold, and how versions of one record merge.
//
// A record is
//
//	signature (64) | format and kind (1) | author (32) | body
//
// and the signature covers "murmur", the network's id, and everything after the signature. Bodies:
//
//	post       time (8) | salt (8) | text
//	tombstone  the post's ID (32)
//	profile    version (8) | length (2) | username | length (2) | display name | bio
//	claim      period (8) | slot (4) | sum of the record that claims it (16) | 1, if it is spare
//	card       nothing, and its signature is blank
//
// Format 2 puts this before the body, and is used only by profiles and by records that need it:
//
//	nonce (8) | length (2) | extra
//
// The nonce is the work of a key that has none itself. The extra is a post's or profile's payload,
// or the permit of a claim that a delegate signed.
//
// Format 3 is a post with labels, whose text may be empty. Between format 2's fields and the body it has:
//
//	length (2) | the labels, with a space between them
//
// Each kind that has a format 4 gives that in its own file.
package posting

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// Kind is what a record is. It is the record's first byte in format 1; the high four bits there are the format.
type Kind uint8

// The kinds of record.
const (
	Post      Kind = 0x11
	Tombstone Kind = 0x12
	Profile   Kind = 0x13
	Claim     Kind = 0x14
	Card      Kind = 0x16 // 0x25 begins a permit
)

// MaxPayload bounds the bytes of its own that an app may put in a post or profile. Every term's shard stores them.
const MaxPayload = 512

const (
	formatBits, formatOne, formatTwo, formatThree, formatFour = 0xf0, 0x10, 0x20, 0x30, 0x40

	signedPrefix  = "murmur"
	signatureSize = ed25519.SignatureSize
	headerSize    = signatureSize + 1 + len(Key{})
	maxRecordSize = 4096
)

// ErrMalformed is the cause of every parsing error.
var ErrMalformed = errors.New("malformed record")

// Sum identifies one version of a record. It leaves out the signature, of which an author can make many.
type Sum [16]byte

// Slot is one publish of an identity's allowance.
type Slot struct {
	_      struct{} `cbor:",toarray"`
	Period uint64
	Number uint32
}

// Record is a parsed record. It is immutable, and not yet verified.
type Record struct {
	Kind   Kind
	ID     ID
	Author Key
	Sum    Sum
	// Raw is the encoded record, which the Record owns.
	Raw []byte

	// Text is a post's text or a profile's bio.
	Text string
	// Payload is an app's own part of a post or profile. It is signed, and not indexed.
	Payload []byte
	// Labels are a post's, as its author wrote them. They are signed and indexed.
	Labels []string
	// TextRules is the version of the rules for terms under which a post was signed. It is no part of the Sum.
	TextRules uint8
	exempt    bool
	// Revision is set in an edit and in its retraction.
	Revision Revision
	// Nonce is zero if the author's key has the work itself.
	Nonce uint64
	// permit is set in a claim that a delegate signed: the delegate's key, then the author's signature.
	permit []byte
	// spared is set in a retraction: the homes at which it does not hold.
	spared []byte
	// trailerSize counts the bytes at the end of a tombstone that are not signed.
	trailerSize int

	Version     uint64
	Username    string
	DisplayName string
	// Name is Username folded for matching.
	Name string
	// UsernameOnly marks a profile in format 1, which is in no shard but its username's. Copies of it were left
	// under its former names and never brought up to date, so its other names must not find it there.
	UsernameOnly bool
	// Parts are the signed profiles of a merged one, that with the username first.
	Parts []*Record
	// counters are those of a signed profile in format 4.
	counters *[len(Fields{})]uint64
}

// Parse decodes a record and checks its form, but not its signature. It copies raw.
func Parse(raw []byte) (*Record, error) {
	if len(raw) < headerSize || len(raw) > maxRecordSize && !isMerged(raw) {
		return nil, ErrMalformed
	}
	raw = bytes.Clone(raw)
	r := &Record{Kind: KindOf(raw), Author: AuthorOf(raw), Sum: SumOf(raw), Raw: raw}
	body, format, ok := raw[headerSize:], raw[signatureSize]&formatBits, true
	if format != formatOne && r.Kind != Post {
		body, ok = r.parseExtra(body, format)
	}
	if !ok {
		return nil, ErrMalformed
	}
	if err := r.parseBody(format, body); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Record) parseBody(format byte, body []byte) error {
	switch {
	case r.Kind == Post:
		return r.parsePost()
	case r.Kind == Profile:
		return r.parseProfile(format, body)
	case r.Kind == Tombstone && format == formatFour && r.parseRetraction(body):
	case format > formatTwo:
		return ErrMalformed
	case r.Kind == Tombstone && r.parseTombstone(body):
	case r.Kind == Claim && (len(body) == claimSize || len(body) == claimSize+1 && body[claimSize] == spareMark):
		copy(r.ID[:], body)
	case r.Kind == Card && r.parseCard(body):
	default:
		return ErrMalformed
	}
	return nil
}

// parseExtra reads what format 2 adds, and returns the body. Any record but a profile has only format 1 if that can hold it.
func (r *Record) parseExtra(b []byte, format byte) (body []byte, ok bool) {
	const fixed = 8 + 2
	if len(b) < fixed {
		return nil, false
	}
	r.Nonce = binary.BigEndian.Uint64(b)
	size := int(binary.BigEndian.Uint16(b[8:]))
	switch b = b[fixed:]; {
	case size == 0:
		return b, r.Nonce != 0 || r.Kind == Profile || format >= formatThree
	case size > len(b):
		return nil, false
	case r.Kind == Claim:
		r.permit = b[:size:size]
		return b[size:], size == len(Key{})+signatureSize
	}
	r.Payload = b[:size:size]
	return b[size:], size <= MaxPayload && r.Kind != Tombstone
}

// KindOf reads the kind of a well-formed record without parsing it.
func KindOf(raw []byte) Kind {
	kind := Kind(raw[signatureSize])
	if format := kind & formatBits; format > formatOne && format <= formatFour {
		return kind&^formatBits | formatOne
	}
	return kind
}

// AuthorOf reads the author of a well-formed record without parsing it.
func AuthorOf(raw []byte) Key { return Key(raw[signatureSize+1 : headerSize]) }

// SumOf hashes a well-formed record without checking it.
func SumOf(raw []byte) Sum {
	if IsEdit(raw) {
		return hashOf(raw[signatureSize : len(raw)-signatureSize])
	}
	if Kind(raw[signatureSize]) == Post&^formatBits|formatFour {
		fields, _ := readPost(raw)
		return fields.sum(AuthorOf(raw))
	}
	return hashOf(raw[signatureSize:])
}

func hashOf(b []byte) Sum {
	sum := sha256.Sum256(b)
	return Sum(sum[:len(Sum{})])
}

// Signature is the author's signature of Signed.
func (r *Record) Signature() []byte { return r.Raw[:signatureSize:signatureSize] }

// Unsigned returns the encoded record with its signatures blanked.
func (r *Record) Unsigned() []byte {
	blank := append(make([]byte, signatureSize, len(r.Raw)), r.Raw[signatureSize:]...)
	if r.IsEdit() {
		clear(blank[len(blank)-signatureSize:])
	}
	return blank
}

// Signed returns the bytes that the author signed for a network.
func (r *Record) Signed(network [16]byte) []byte {
	if r.IsEdit() {
		return signedBytes(network, r.Raw[:len(r.Raw)-signatureSize])
	}
	return signedBytes(network, r.Raw[:len(r.Raw)-r.trailerSize])
}

func signedBytes(network [16]byte, raw []byte) []byte {
	signed := make([]byte, 0, len(signedPrefix)+len(network)+len(raw)-signatureSize)
	return append(append(append(signed, signedPrefix...), network[:]...), raw[signatureSize:]...)
}

// Supersedes reports whether r makes another version with the same ID needless. Of two profiles neither may, if each
// has the newer of some field: see Merge.
func (r *Record) Supersedes(other *Record) bool {
	switch {
	case r.Revision != Revision{} || other.Revision != Revision{}:
		return r.revises(other)
	case r.Kind != other.Kind:
		return r.Kind > other.Kind
	case r.Kind == Profile:
		return r.Fields().Covers(other.Fields()) && compareProfiles(r, other) > 0
	case r.tombstoneRank() != other.tombstoneRank():
		return r.tombstoneRank() > other.tombstoneRank()
	default:
		return bytes.Compare(r.Sum[:], other.Sum[:]) > 0
	}
}

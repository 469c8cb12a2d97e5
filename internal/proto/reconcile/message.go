package reconcile

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// MaxReplyBytes is the most that a Reply takes in CBOR.
const MaxReplyBytes = 8000

// Limits of the protocol.
const (
	maxProbes = 32 // In a request.
	maxParts  = 32 // In a verdict.
	maxListed = 32 // Items in a verdict or a probe.
	tagBytes  = 6
)

// ErrProtocol means that the other side sent what an honest one never does.
var ErrProtocol = errors.New("reconcile: the other side broke the protocol")

// Request asks how the remote's items in a range differ from ours.
type Request struct {
	From   []byte  `cbor:"1,keyasint,omitzero"` // Keys, without their trailing 0x00 and 0xFF bytes respectively.
	To     []byte  `cbor:"2,keyasint,omitzero"`
	Probes []Probe `cbor:"3,keyasint,omitzero"`
	Salt   Salt    `cbor:"4,keyasint,omitzero"`
	// Urgency is for the remote's scheduling, and has no effect on the answer.
	Urgency uint8 `cbor:"5,keyasint,omitzero"`
}

// Salt is drawn for each comparison. Nobody can craft a collision under a salt that is not yet
// chosen, so hashes that hold it can be short.
type Salt uint32

func (s Salt) hash(b []byte) [sha256.Size]byte {
	input := make([]byte, 0, 4+itemBytes)
	return sha256.Sum256(append(binary.BigEndian.AppendUint32(input, uint32(s)), b...))
}

func (s Salt) mark(d Digest) uint64 {
	hash := s.hash(d[:])
	return binary.BigEndian.Uint64(hash[:])
}

func (s Salt) tag(it *Item) [tagBytes]byte {
	hash := s.hash(it.appendTo(make([]byte, 0, itemBytes)))
	return [tagBytes]byte(hash[:])
}

// Probe is the asker's summary of the range's items under a prefix.
type Probe struct {
	_       struct{} `cbor:",toarray"`
	Prefix  []byte
	Summary Summary
	Held    []byte // The tags of some of those items, which the remote need not list.
}

// Reply has a verdict on each of the request's first probes, as many as its limits allow and at least one.
type Reply struct {
	Verdicts []Verdict `cbor:"1,keyasint,omitzero"`
}

// Verdict gives all that the remote holds under a probe's prefix, as parts or as items, but
// for the items that the probe names. With neither, it holds nothing that the asker lacks.
type Verdict struct {
	_     struct{} `cbor:",toarray"`
	Parts []Part   // In order, under longer prefixes that do not overlap.
	Items []byte   // In order, each a key and a sum.
}

// Part is the remote's summary of the range's items under a prefix. It has at least one.
type Part struct {
	_      struct{} `cbor:",toarray"`
	Prefix []byte
	Count  uint32
	Mark   uint64 // The digest, salted.
}

// The most that CBOR adds to each.
const (
	replyFraming   = 4
	verdictFraming = 6
	partFraming    = 3 + 5 + 9 // With the count and the mark.
)

func (v *Verdict) bytes() int {
	n := verdictFraming + len(v.Items)
	for _, part := range v.Parts {
		n += partFraming + len(part.Prefix)
	}
	return n
}

// items decodes the listed items, which must rise within s.
func (v *Verdict) items(s span) ([]Item, error) {
	if len(v.Items)%itemBytes != 0 || len(v.Items) > maxListed*itemBytes {
		return nil, ErrProtocol
	}
	items := make([]Item, len(v.Items)/itemBytes)
	for i := range items {
		it, encoded := &items[i], v.Items[i*itemBytes:]
		copy(it.Sum[:], encoded[copy(it.Key[:], encoded):])
		if !s.has(&it.Key) || (i > 0 && !items[i-1].Key.before(&it.Key)) {
			return nil, ErrProtocol
		}
	}
	return items, nil
}

// prefixes decodes those of the parts, which must divide parent and meet s.
func (v *Verdict) prefixes(s span, parent prefix) ([]prefix, error) {
	if len(v.Parts) > maxParts {
		return nil, ErrProtocol
	}
	prefixes := make([]prefix, len(v.Parts))
	var end Key
	for i, part := range v.Parts {
		p, ok := decodePrefix(part.Prefix)
		if !ok || p.bits <= parent.bits || !parent.has(&p.key) {
			return nil, ErrProtocol
		}
		covered := s.within(p)
		if covered.empty() || (i > 0 && !end.before(&covered.from)) {
			return nil, ErrProtocol
		}
		prefixes[i], end = p, covered.to
	}
	return prefixes, nil
}

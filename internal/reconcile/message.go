package reconcile

import "errors"

// MaxReplyBytes is the most that a Reply takes in CBOR.
const MaxReplyBytes = 8000

// Limits of the protocol.
const (
	maxProbes = 32 // In a request.
	maxParts  = 32 // In a verdict.
	maxListed = 32 // Items in a verdict.
)

// ErrProtocol means that the other side sent what an honest one never does.
var ErrProtocol = errors.New("reconcile: the other side broke the protocol")

// Request asks how the remote's items in a range differ from ours.
type Request struct {
	_        struct{} `cbor:",toarray"`
	From, To []byte   // Keys, without their trailing 0x00 and 0xFF bytes respectively.
	Probes   []Probe
}

// Probe is the asker's summary of the range's items under a prefix.
type Probe struct {
	_       struct{} `cbor:",toarray"`
	Prefix  []byte
	Summary Summary
}

// Reply has a verdict on each of the request's first probes, as many as its limits allow and at least one.
type Reply struct {
	_        struct{} `cbor:",toarray"`
	Verdicts []Verdict
}

// Verdict gives all that the remote holds under a probe's prefix, as parts or as items.
// With neither, it holds the same as the asker, or nothing.
type Verdict struct {
	_     struct{} `cbor:",toarray"`
	Parts []Part   // In order, under longer prefixes that do not overlap.
	Items []byte   // In order, each a key and a sum.
}

// Part is the remote's digest of the range's items under a prefix. It has at least one.
type Part struct {
	_      struct{} `cbor:",toarray"`
	Prefix []byte
	Digest Digest
}

// The most that CBOR adds to each.
const (
	replyFraming   = 3
	verdictFraming = 6
	partFraming    = 4
)

func (v *Verdict) bytes() int {
	n := verdictFraming + len(v.Items)
	for _, part := range v.Parts {
		n += partFraming + len(part.Prefix) + len(part.Digest)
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

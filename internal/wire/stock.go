package wire

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

const (
	// opaqueBytes is the start of a post's value, up to its text. It is mostly a signature and a
	// key, which would only spoil the text's compression.
	opaqueBytes = 114
	// deflateAbove is the length of text from which compression is worth its time.
	deflateAbove = 2 << 10
)

var errBadStock = errors.New("fetched entries are out of bounds")

// Stocked is an entry as it is in the store, or abridged.
type Stocked struct {
	Key   shard.Key
	Value shard.Value
}

// Abridge copies a stored entry without what its record implies: the ID and the digest of the terms.
func Abridge(key shard.Key, value shard.Value) Stocked {
	at, _ := shard.SplitKey(key[:])
	_, naming := (&shard.Entry{Shard: value.Shard(at)}).Encode()
	if len(value.Record()) > 0 {
		key = shard.KeyAt(at, posting.ID{})
	}
	return Stocked{Key: key, Value: slices.Concat(naming, value.Record())}
}

// Entry decodes the entry, which is then still to be checked and verified.
func (s Stocked) Entry() (shard.Entry, error) { return shard.DecodeAbridged(s.Key, s.Value) }

// Stock is the entries of one reply. Keys go without their trailing zeros, and texts are compressed together.
type Stock []Stocked

type packedStock struct {
	_        struct{} `cbor:",toarray"`
	Entries  []packedEntry
	Text     []byte
	Deflated bool
}

type packedEntry struct {
	_           struct{} `cbor:",toarray"`
	Key, Opaque []byte
	TextBytes   uint16
}

// MarshalCBOR encodes the entries, and none as null.
func (s Stock) MarshalCBOR() ([]byte, error) {
	if len(s) == 0 {
		return cbor.Marshal(nil)
	}
	var packed packedStock
	for i := range s {
		value := s[i].Value
		cut := min(len(value), opaqueBytes)
		packed.Entries = append(packed.Entries, packedEntry{
			Key: bytes.TrimRight(s[i].Key[:], "\x00"), Opaque: value[:cut], TextBytes: uint16(len(value) - cut),
		})
		packed.Text = append(packed.Text, value[cut:]...)
	}
	if len(packed.Text) > deflateAbove {
		var out bytes.Buffer
		w, err := flate.NewWriter(&out, flate.DefaultCompression)
		if err != nil {
			return nil, err
		}
		if _, err := w.Write(packed.Text); err != nil {
			return nil, err
		}
		if err := w.Close(); err != nil {
			return nil, err
		}
		packed.Text, packed.Deflated = out.Bytes(), true
	}
	return cbor.Marshal(packed)
}

// UnmarshalCBOR decodes the entries, and inflates no more than a reply may hold.
func (s *Stock) UnmarshalCBOR(encoded []byte) (err error) {
	var packed packedStock
	if err := cbor.Unmarshal(encoded, &packed); err != nil {
		return err
	}
	text := packed.Text
	if packed.Deflated {
		if text, err = io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(text)), MaxFetchBytes)); err != nil {
			return err
		}
	}
	*s = nil
	for _, e := range packed.Entries {
		var stocked Stocked
		if copy(stocked.Key[:], e.Key) < len(e.Key) || int(e.TextBytes) > len(text) {
			return errBadStock
		}
		stocked.Value, text = slices.Concat(e.Opaque, text[:e.TextBytes]), text[e.TextBytes:]
		*s = append(*s, stocked)
	}
	return nil
}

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
	"github.com/murmur-search/murmur/internal/transport"
)

const (
	// opaqueBytes is the start of a post, up to its text. It is mostly a signature and a
	// key, which would only spoil the text's compression.
	opaqueBytes = 113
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

// Stock is the entries of one reply. Those of one shard share their key and the start of their value,
// and texts are compressed together.
type Stock []Stocked

type packedStock struct {
	_            struct{} `cbor:",toarray"`
	Runs         []packedRun
	Opaque, Text []byte
	Deflated     bool
}

// packedRun is entries that differ only in their records. Key goes without its trailing zeros.
type packedRun struct {
	_           struct{} `cbor:",toarray"`
	Key, Naming []byte
	RecordBytes []uint16
}

// MarshalCBOR encodes the entries, and none as null.
func (s Stock) MarshalCBOR() ([]byte, error) {
	if len(s) == 0 {
		return cbor.Marshal(nil)
	}
	var packed packedStock
	var run *packedRun
	for i := range s {
		record := s[i].Value.Record()
		key, naming := bytes.TrimRight(s[i].Key[:], "\x00"), s[i].Value[:len(s[i].Value)-len(record)]
		if run == nil || !bytes.Equal(run.Key, key) || !bytes.Equal(run.Naming, naming) {
			packed.Runs = append(packed.Runs, packedRun{Key: key, Naming: naming})
			run = &packed.Runs[len(packed.Runs)-1]
		}
		run.RecordBytes = append(run.RecordBytes, uint16(len(record)))
		cut := min(len(record), opaqueBytes)
		packed.Opaque, packed.Text = append(packed.Opaque, record[:cut]...), append(packed.Text, record[cut:]...)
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
	opaque, size := packed.Opaque, 0
	for _, run := range packed.Runs {
		var stocked Stocked
		if copy(stocked.Key[:], run.Key) < len(run.Key) {
			return errBadStock
		}
		for _, length := range run.RecordBytes {
			cut := min(int(length), opaqueBytes)
			rest := int(length) - cut
			if size += len(stocked.Key) + len(run.Naming) + int(length); size > transport.MaxMessageBytes || cut > len(opaque) || rest > len(text) {
				return errBadStock
			}
			stocked.Value, opaque, text = slices.Concat(run.Naming, opaque[:cut], text[:rest]), opaque[cut:], text[rest:]
			*s = append(*s, stocked)
		}
	}
	return nil
}

package wire

import (
	"bytes"
	"slices"

	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// Stocked is an entry as it is in the store, or abridged.
type Stocked struct {
	Key   shard.Key
	Value shard.Value
}

// Abridge copies a stored entry without what its record implies: the ID and the digest of the terms.
func Abridge(key shard.Key, value shard.Value) Stocked {
	if len(value.Record()) == 0 {
		return Stocked{Key: key, Value: slices.Clone(value)}
	}
	at, _ := shard.SplitKey(key[:])
	_, naming := (&shard.Entry{Shard: value.Shard(at)}).Encode()
	return Stocked{Key: shard.KeyAt(at, posting.ID{}), Value: slices.Concat(naming, value.Record())}
}

// Entry decodes the entry, which is then still to be checked and verified.
func (s Stocked) Entry() (shard.Entry, error) { return shard.DecodeAbridged(s.Key, s.Value) }

// Stock is the entries of one reply. Those of one shard share their key and the start of their value.
type Stock []Stocked

type packedStock struct {
	_       struct{} `cbor:",toarray"`
	Runs    []packedRun
	Records Records
}

// packedRun is entries that differ only in their records. Key goes without its trailing zeros.
type packedRun struct {
	_           struct{} `cbor:",toarray"`
	Key, Naming []byte
	Entries     uint16
}

// MarshalCBOR encodes the entries, and none as null.
func (s Stock) MarshalCBOR() ([]byte, error) {
	if len(s) == 0 {
		return codec.Marshal(nil)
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
		run.Entries, packed.Records = run.Entries+1, append(packed.Records, record)
	}
	return codec.Marshal(&packed)
}

// UnmarshalCBOR decodes no more than a reply may hold.
func (s *Stock) UnmarshalCBOR(encoded []byte) error {
	var packed packedStock
	if err := codec.Unmarshal(encoded, &packed); err != nil {
		return err
	}
	*s = nil
	records, size := packed.Records, 0
	for _, run := range packed.Runs {
		var stocked Stocked
		if copy(stocked.Key[:], run.Key) < len(run.Key) || int(run.Entries) > len(records) {
			return errOutOfBounds
		}
		for _, record := range records[:run.Entries] {
			if size += len(stocked.Key) + len(run.Naming) + len(record); size > MaxFetchBytes {
				return errOutOfBounds
			}
			stocked.Value = slices.Concat(run.Naming, record)
			*s = append(*s, stocked)
		}
		records = records[run.Entries:]
	}
	return nil
}

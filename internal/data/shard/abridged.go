package shard

import "github.com/murmur-search/murmur/internal/data/posting"

// DecodeAbridged is Decode for a key whose ID may have been left as zeros, since a record implies it.
func DecodeAbridged(key Key, value Value) (Entry, error) {
	position, id := SplitKey(key[:])
	if id != (posting.ID{}) || len(value) == 0 || len(value) < value.recordOffset() {
		return Decode(key[:], value)
	}
	record, err := posting.Parse(value.Record())
	e := Entry{Shard: value.Shard(position), Record: record}
	if err == nil && e.Shard.Position() != position {
		err = ErrMisplaced
	}
	return e, err
}

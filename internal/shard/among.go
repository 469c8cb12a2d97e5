package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/posting"
)

// Among stands for a set of authors in a filter, at three bytes each. It passes a few strangers too, whom the reader leaves out.
//
//	multiplier (8) | tags (3 each), ascending
//
// A tag is the top of the product of the multiplier and the hash of the author that an ID holds, so it takes no parsing and
// covers tombstones. The multiplier is a hash of the set: one key cannot be ground to pass for a celebrity in everybody's.
type Among = cbor.ByteString

const tagBytes = 3

// MaxAmongBytes has room for a search's keys and for all who bear its usernames.
const MaxAmongBytes = 8 << 10

var errBadAmong = errors.New("malformed set of authors")

// AmongAuthors returns the set of these authors.
func AmongAuthors(authors []posting.Key) Among {
	all := sha256.New()
	for _, author := range authors {
		all.Write(author[:])
	}
	set := authorSet{multiplier: binary.BigEndian.Uint64(all.Sum(nil)) | 1}
	for _, author := range authors {
		set.tags = append(set.tags, set.tagOf(posting.FirstBy(author)))
	}
	slices.Sort(set.tags)
	encoded := binary.BigEndian.AppendUint64(nil, set.multiplier)
	for _, tag := range set.tags {
		encoded = append(encoded, byte(tag>>16), byte(tag>>8), byte(tag))
	}
	return Among(encoded)
}

// authorSet is a decoded Among. The zero value has everybody.
type authorSet struct {
	multiplier uint64
	tags       []uint32
}

func decodeAmong(among Among) (set authorSet, err error) {
	if among == "" {
		return set, nil
	}
	if len(among) <= 8 || len(among) > MaxAmongBytes || (len(among)-8)%tagBytes != 0 {
		return set, errBadAmong
	}
	set.multiplier = binary.BigEndian.Uint64(among.Bytes())
	for tag := range slices.Chunk(among.Bytes()[8:], tagBytes) {
		set.tags = append(set.tags, uint32(tag[0])<<16|uint32(tag[1])<<8|uint32(tag[2]))
	}
	return set, nil
}

func (s authorSet) tagOf(id posting.ID) uint32 {
	return uint32(wordOf(id, 1) * s.multiplier >> (64 - 8*tagBytes))
}

// Concerns reports whether a record with this ID can be a match, or supersede one.
func (m *Matcher) Concerns(id posting.ID) bool {
	_, found := slices.BinarySearch(m.among.tags, m.among.tagOf(id))
	return found || m.among.tags == nil
}

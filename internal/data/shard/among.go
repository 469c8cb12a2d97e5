package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// Among stands for a set of authors in a filter, at about two bytes each, so that a read for 300 fits one datagram.
// It passes a few strangers too, whom the reader leaves out.
//
//	multiplier (8) | the gaps between the authors' tags, ascending (varints)
//
// A tag comes from the product of the multiplier and the hash of the author that an ID holds, so it takes no parsing and
// covers tombstones. The multiplier is a hash of the set: one key cannot be ground to pass for a celebrity in everybody's.
type Among = cbor.ByteString

const (
	// There are tagsPerAuthor possible tags for each author, and so one stranger in that many passes.
	tagsPerAuthor = 1 << 13
	// MaxAmongBytes has room for a search's keys and for all who bear its usernames.
	MaxAmongBytes = 8 << 10
)

var errBadAmong = errors.New("malformed set of authors")

// AmongAuthors returns the set of these authors.
func AmongAuthors(authors []posting.Key) Among {
	all := sha256.New()
	for _, author := range authors {
		all.Write(author[:])
	}
	set := authorSet{multiplier: binary.BigEndian.Uint64(all.Sum(nil)) | 1, tags: make([]uint64, len(authors))}
	for i, author := range authors {
		set.tags[i] = set.tagOf(posting.FirstBy(author))
	}
	slices.Sort(set.tags)
	encoded, last := binary.BigEndian.AppendUint64(nil, set.multiplier), uint64(0)
	for _, tag := range set.tags {
		encoded, last = binary.AppendUvarint(encoded, tag-last), tag
	}
	return Among(encoded)
}

// authorSet is a decoded Among. The zero value has everybody.
type authorSet struct {
	multiplier uint64
	tags       []uint64
}

func decodeAmong(among Among) (set authorSet, err error) {
	if among == "" {
		return set, nil
	}
	if len(among) <= 8 || len(among) > MaxAmongBytes {
		return set, errBadAmong
	}
	encoded, tag := among.Bytes(), uint64(0)
	for set.multiplier, encoded = binary.BigEndian.Uint64(encoded), encoded[8:]; len(encoded) > 0; {
		gap, size := binary.Uvarint(encoded)
		if size <= 0 {
			return set, errBadAmong
		}
		tag += gap
		set.tags, encoded = append(set.tags, tag), encoded[size:]
	}
	return set, nil
}

func (s authorSet) tagOf(id posting.ID) uint64 {
	tag, _ := bits.Mul64(wordOf(id, 1)*s.multiplier, uint64(len(s.tags))*tagsPerAuthor)
	return tag
}

// Concerns reports whether a record with this ID can be a match, or supersede one.
func (m *Matcher) Concerns(id posting.ID) bool {
	_, found := slices.BinarySearch(m.among.tags, m.among.tagOf(id))
	return found || m.among.tags == nil
}

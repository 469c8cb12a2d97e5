package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
)

// MaxHomes is above the number of terms that any post has.
const MaxHomes = 2048

const positionBytes = 8

// Homes are the positions of a post's terms. They stand in for a post whose text is gone: its tombstone
// is admitted together with them, so that one slot lets it into those shards and no others.
type Homes []byte

// HomesAt packs positions.
func HomesAt(positions []ring.Position) (h Homes) {
	for _, position := range positions {
		h = binary.BigEndian.AppendUint64(h, uint64(position))
	}
	return h
}

// Name reports whether the list is short enough, and has a home.
func (h Homes) Name(home ring.Position) bool {
	if len(h) > MaxHomes*positionBytes {
		return false
	}
	for position := range slices.Chunk(h, positionBytes) {
		if len(position) == positionBytes && ring.Position(binary.BigEndian.Uint64(position)) == home {
			return true
		}
	}
	return false
}

// Bind returns what is claimed and admitted in place of a record that goes with the list. Only its sum differs.
func (h Homes) Bind(record *posting.Record) *posting.Record {
	if len(h) == 0 || record.Kind != posting.Tombstone {
		return record
	}
	bound, sum := *record, sha256.Sum256(slices.Concat([]byte("homes "), record.Sum[:], h))
	bound.Sum = posting.Sum(sum[:len(bound.Sum)])
	return &bound
}

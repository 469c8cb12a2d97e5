package posting

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"time"
)

// Key is an author's Ed25519 public key.
type Key [32]byte

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// ParseKey reads a key from its 64 hex digits.
func ParseKey(s string) (Key, error) {
	raw, err := hex.DecodeString(s)
	if err != nil || len(raw) != len(Key{}) {
		return Key{}, errors.New("a key is 64 hex digits")
	}
	return Key(raw), nil
}

// ID names a record within a shard, and orders it there. Records with one ID are versions of one thing.
//
//	post, tombstone  microseconds since 1970 (8) | hash of the author (12) | hash of the post (12)
//	profile          the author's key
//	card             zeros (8) | hash of the author (12) | zeros (12)
//	claim            period (8) | slot (4) | sum of the record that claims it (16) | 1 if it is spare, else 0 | zeros (3)
type ID [32]byte

// LastAt returns the greatest ID of the given order.
func LastAt(order uint64) ID {
	id := FirstAt(order)
	for i := 8; i < len(id); i++ {
		id[i] = 0xff
	}
	return id
}

// FirstAt returns the least ID of the given order.
func FirstAt(order uint64) ID {
	var id ID
	binary.BigEndian.PutUint64(id[:], order)
	return id
}

// OrderAt returns the order of a post dated t.
func OrderAt(t time.Time) uint64 { return uint64(max(t.UnixMicro(), 0)) }

// Order is the ID's first eight bytes, by which shards are divided. For a post it is the time.
func (id ID) Order() uint64 { return binary.BigEndian.Uint64(id[:]) }

// Time is the date of the post with this ID.
func (id ID) Time() time.Time { return time.UnixMicro(int64(id.Order())).UTC() }

// Compare orders IDs, older posts first.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// Previous returns the ID just below this one. The zero ID has none.
func (id ID) Previous() (ID, bool) {
	for i := len(id) - 1; i >= 0; i-- {
		if id[i]--; id[i] != 0xff {
			return id, true
		}
	}
	return ID{}, false
}

// By reports whether the post with this ID can only be the given author's.
func (id ID) By(author Key) bool { return id.Author() == author.Tag() }

func (id ID) String() string { return base64.RawURLEncoding.EncodeToString(id[:]) }

// ParseID reads the form that String writes.
func ParseID(s string) (ID, error) {
	raw, err := base64.RawURLEncoding.Strict().DecodeString(s)
	if err != nil || len(raw) != len(ID{}) {
		return ID{}, errors.New("not a post id")
	}
	return ID(raw), nil
}

func postID(order uint64, author Key, sum Sum) ID {
	id, tag := FirstAt(order), author.Tag()
	copy(id[8:20], tag[:])
	copy(id[20:], sum[:])
	return id
}

// A claim's body is the first claimSize bytes of its ID. A spare one's ends with spareMark.
const claimSize, spareMark = 12 + len(Sum{}), 1

// SlotID returns the ID of the claim that a record with this sum makes on a slot.
func SlotID(slot Slot, sum Sum) ID {
	id := FirstAt(slot.Period)
	binary.BigEndian.PutUint32(id[8:], slot.Number)
	copy(id[12:], sum[:])
	return id
}

// Slot returns the slot in the ID of a claim.
func (id ID) Slot() Slot { return Slot{Period: id.Order(), Number: binary.BigEndian.Uint32(id[8:])} }

// Claimant returns the sum of the record that the claim with this ID is for.
func (id ID) Claimant() Sum { return Sum(id[12:]) }

// IsSpare reports whether the claim with this ID is for a record that was saved before.
func (id ID) IsSpare() bool { return id[claimSize] == spareMark }

// Next returns the ID just above this one, which must not be the greatest.
func (id ID) Next() ID {
	for i := len(id) - 1; i >= 0; i-- {
		if id[i]++; id[i] != 0 {
			break
		}
	}
	return id
}

package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// ErrMisplaced means that an entry does not belong in the shard that it names.
var ErrMisplaced = errors.New("the entry does not belong in that shard")

// Key is an entry's key in the store: the shard's position, then the record's ID.
// Hand-overs follow the shard's records, in the order of their ends.
type Key = [40]byte

// KeyAt returns the key of the record with this ID in the shard at a position.
func KeyAt(position ring.Position, id posting.ID) Key {
	var key Key
	binary.BigEndian.PutUint64(key[:], uint64(position))
	copy(key[8:], id[:])
	return key
}

// SplitKey undoes KeyAt.
func SplitKey(key []byte) (ring.Position, posting.ID) {
	return ring.Position(binary.BigEndian.Uint64(key)), posting.ID(key[8:])
}

// Top returns the greatest ID that a record can have. Hand-overs lie above it.
func Top() posting.ID { return posting.LastAt(math.MaxUint64 - 1) }

// HandoverID returns the ID under which a hand-over is stored.
func HandoverID(h Handover) posting.ID {
	id := posting.FirstAt(math.MaxUint64)
	binary.BigEndian.PutUint64(id[8:], h.Range.Last())
	id[16], id[17], id[18] = h.Range.Depth, h.LaneBits, h.Width
	return id
}

// HandoverOf undoes HandoverID, and reports false for the ID of a record.
func HandoverOf(id posting.ID) (Handover, bool) {
	h := Handover{Range: RangeAt(binary.BigEndian.Uint64(id[8:]), id[16]), Width: id[18], LaneBits: id[17]}
	return h, id.Order() == math.MaxUint64
}

// Entry is a record or a hand-over in a shard.
type Entry struct {
	Shard Shard
	// Record is nil in a hand-over.
	Record   *posting.Record
	Handover Handover
	// Seal is empty in a hand-over that an earlier release made, or that was copied on the word of a quorum.
	Seal Seal
	// Terms caches TermsOf(Record) for a post, and may be left nil.
	Terms []Term
}

// Key returns the entry's key in the store.
func (e *Entry) Key() Key {
	if e.Record == nil {
		return KeyAt(e.Shard.Position(), HandoverID(e.Handover))
	}
	return KeyAt(e.Shard.Position(), e.Record.ID)
}

// PostTerms returns the homes of the entry's post, and nil for any other entry.
func (e *Entry) PostTerms() []Term {
	if e.Terms == nil && e.Record != nil && e.Record.Kind == posting.Post {
		e.Terms = TermsOf(e.Record)
	}
	return e.Terms
}

// Check reports whether the entry belongs in its shard. It does not verify the record. A delete
// has no terms, and a renamed profile stays under its old name, so those fit any shard of their content.
func (e *Entry) Check() error {
	s, r := e.Shard, e.Record
	var fits bool
	switch {
	case !s.Valid():
	case r == nil:
		fits = s.Allows(e.Handover)
	case !s.Holds(r.ID) || r.ID.Compare(Top()) > 0:
	case r.Kind == posting.Post:
		fits = hasHome(e.PostTerms(), s.Home)
	case r.IsRetraction():
		fits = s.Content() == Posts && !e.IsAtAuthor() && !r.Spares(s.Home)
	case r.Kind == posting.Tombstone:
		fits = s.Content() == Posts && !r.ID.IsCutoff() || s.Home == Author(r.Author, Recalls).Home
	case r.Kind == posting.Profile:
		fits = s.Content() == People
	case r.Kind == posting.Card:
		fits = s == CardOf(r.ID.Author()).Shard
	case r.Kind == posting.Claim:
		// The first release kept them beside the author's posts, where they may lie until they lapse.
		fits = s == Author(r.Author, Claims) || s == home(Claims, "author", r.Author[:])
	}
	if !fits {
		return ErrMisplaced
	}
	return nil
}

// Value is an entry in the store:
//
//	flags (1) | the shard, unless it is a home (19) | its tie, if any (25) | the end of a post's sum (4) | the digest of its terms (16) | the record
//
// A hand-over has no record. It ends with its seal (288), if it has one, which is no part of its version.
type Value []byte

const (
	hasShard = 1 << iota
	hasDigest
	hasTie
	hasSumEnd
	// digestIsWhole is not set by earlier releases, whose digests may lack a post's late terms.
	digestIsWhole
	hasSeal

	// sumEndSize is the part of a post's sum that its ID lacks.
	sumEndSize = 4
	sumInID    = len(posting.Sum{}) - sumEndSize
)

// Encode returns the entry's key and value in the store.
func (e *Entry) Encode() (Key, Value) {
	var raw []byte
	if e.Record != nil {
		raw = e.Record.Raw
	}
	value := make([]byte, 1, 1+shardSize+sumEndSize+digestSize+len(raw))
	if !e.Shard.IsHome() {
		value[0] |= hasShard
		value = e.Shard.appendTo(value)
	}
	if e.Shard.Tie.Words > 0 {
		value[0] |= hasTie
	}
	if terms := e.PostTerms(); terms != nil {
		value[0] |= hasSumEnd | hasDigest | digestIsWhole
		digest := digestOf(terms, TraitsOf(e.Record))
		value = append(value, e.Record.Sum[sumInID:]...)
		value = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(value, digest[0]), digest[1])
	}
	if len(e.Seal) >= ring.Quorum {
		value[0] |= hasSeal
		value = e.Seal.appendTo(value)
	}
	return e.Key(), append(value, raw...)
}

// Decode reads an entry from outside, which is then still to be checked and verified.
func Decode(key []byte, value Value) (Entry, error) {
	if len(key) != len(Key{}) || len(value) == 0 || len(value) < value.recordOffset() {
		return Entry{}, posting.ErrMalformed
	}
	position, id := SplitKey(key)
	e := Entry{Shard: value.Shard(position)}
	if h, ok := HandoverOf(id); ok && len(value.Record()) == 0 {
		if e.Handover = h; value[0]&hasSeal != 0 {
			e.Seal = readSeal(value[len(value)-sealSize:])
		}
	} else {
		var err error
		if e.Record, err = posting.Parse(value.Record()); err != nil {
			return Entry{}, err
		}
	}
	if e.Key() != Key(key) {
		return Entry{}, ErrMisplaced
	}
	return e, nil
}

// Shard returns the shard of a value stored at a position.
func (v Value) Shard(position ring.Position) Shard {
	if v[0]&hasShard == 0 {
		return Shard{Home: position}
	}
	s := readShard(v[1:])
	if v[0]&hasTie != 0 {
		s.Tie = readTie(v[1+shardSize:])
	}
	return s
}

// Record returns the encoded record, which is empty in a hand-over.
func (v Value) Record() []byte { return v[v.recordOffset():] }

// Sum identifies the entry's version among those with its key.
func (v Value) Sum() posting.Sum {
	if record := v.Record(); len(record) > 0 {
		return posting.SumOf(record)
	}
	return posting.Sum{}
}

// SumUnder is Sum for a value in our own store. Its key spares it hashing a post.
func (v Value) SumUnder(key []byte) (sum posting.Sum) {
	if v[0]&hasSumEnd == 0 || posting.IsEdit(v.Record()) {
		return v.Sum()
	}
	copy(sum[:], key[len(key)-sumInID:])
	copy(sum[sumInID:], v[v.shardEnd():])
	return sum
}

func (v Value) shardEnd() int {
	return 1 + int(v[0]&hasShard)*shardSize + int(v[0]&hasTie)/hasTie*tieSize
}

func (v Value) recordOffset() int {
	return v.shardEnd() + int(v[0]&hasSumEnd)/hasSumEnd*sumEndSize + int(v[0]&hasDigest)/hasDigest*digestSize +
		int(v[0]&hasSeal)/hasSeal*sealSize
}

// Tag is a short name for one version of one entry.
func Tag(key Key, sum posting.Sum) uint64 {
	hash := sha256.Sum256(append(key[:], sum[:]...))
	return binary.BigEndian.Uint64(hash[:])
}

// digest is a Bloom filter of a post's terms. It spares a scan from splitting most posts into words.
type digest [2]uint64

const digestSize = 16

func digestOf(lists ...[]Term) (d digest) {
	for _, terms := range lists {
		for _, t := range terms {
			d[0] |= 1 << (t.Shard.Home >> 8 & 63)
			d[1] |= 1 << (t.Shard.Home >> 16 & 63)
		}
	}
	return d
}

func (v Value) mayHold(d digest) bool {
	stored := v[v.recordOffset()-digestSize:]
	return binary.BigEndian.Uint64(stored)&d[0] == d[0] && binary.BigEndian.Uint64(stored[8:])&d[1] == d[1]
}

// IsAtAuthor reports whether the entry is a record in its own author's shard, or in one that this has handed over to.
func (e *Entry) IsAtAuthor() bool {
	return e.Record != nil && e.Shard.Home == Author(e.Record.Author, e.Shard.Content()).Home
}

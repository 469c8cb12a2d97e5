package shard

import (
	"encoding/binary"
	"math"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// Shards are divided by the first word of their IDs, which for a post is its time. A shard that has come down to one
// value of a word is divided by the next word in the same way. So any number of posts can share a microsecond, and
// every shard is still one stretch of IDs, which a reader passes once. A shard's orders are the values of its word.

const idWords = len(posting.ID{}) / 8

// Tie is the leading words that all IDs of a shard share, before the word that its Range is of.
type Tie struct {
	Words  uint8               `cbor:"1,keyasint,omitzero"`
	Prefix [idWords - 1]uint64 `cbor:"2,keyasint,omitzero"`
}

const tieSize = 1 + 8*(idWords-1)

func wordOf(id posting.ID, n int) uint64 { return binary.BigEndian.Uint64(id[8*n:]) }

// words is Words, unless a stranger has made that up.
func (t Tie) words() int { return min(int(t.Words), len(t.Prefix)) }

func (t Tie) valid() bool {
	canonical := Tie{Words: uint8(t.words())}
	copy(canonical.Prefix[:], t.Prefix[:t.words()])
	return t == canonical
}

// idAt returns the ID that begins with the tie and an order, and has rest in every later word.
func (t Tie) idAt(order, rest uint64) (id posting.ID) {
	words := [idWords]uint64{rest, rest, rest, rest}
	words[copy(words[:], t.Prefix[:t.words()])] = order
	for i, word := range words {
		binary.BigEndian.PutUint64(id[8*i:], word)
	}
	return id
}

// divided returns the tie and the range within which the shard's hand-overs lie.
func (s Shard) divided() (Tie, Range) {
	tie := s.Tie
	if s.Range.Depth < 64 || tie.words() == len(tie.Prefix) {
		return tie, s.Range
	}
	tie.Prefix[tie.Words] = s.Range.Start
	tie.Words++
	return tie, Range{}
}

// IsTied reports whether the shard's records all have one time, so that something else divides them.
func (s Shard) IsTied() bool { return s.Tie.Words > 0 || s.Range.Depth == 64 }

// OrderOf returns the order by which the shard's hand-overs take an ID. One outside its tie counts as the nearest within.
func (s Shard) OrderOf(id posting.ID) uint64 {
	tie, _ := s.divided()
	for i, shared := range tie.Prefix[:tie.words()] {
		if word := wordOf(id, i); word < shared {
			return 0
		} else if word > shared {
			return math.MaxUint64
		}
	}
	return wordOf(id, tie.words())
}

// Between returns the least and the greatest ID that OrderOf puts from first to last, within the shard's tie.
func (s Shard) Between(first, last uint64) (low, high posting.ID) {
	tie, _ := s.divided()
	return tie.idAt(first, 0), tie.idAt(last, math.MaxUint64)
}

func (t Tie) appendTo(b []byte) []byte {
	b = append(b, t.Words)
	for _, word := range t.Prefix {
		b = binary.BigEndian.AppendUint64(b, word)
	}
	return b
}

func readTie(b []byte) Tie {
	t := Tie{Words: b[0]}
	for i := range t.Prefix {
		t.Prefix[i] = binary.BigEndian.Uint64(b[1+8*i:])
	}
	return t
}

// Package shard says where records live: the home shard of each term, the shards that it hands
// ranges to, and the form of their entries on disk. Everything here is a pure function.
package shard

import (
	"encoding/binary"
	"encoding/hex"
	"math"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// Content is what a shard holds. It is the low two bits of the shard's home position, so an
// author's posts and profile have the same replicas.
type Content uint8

// The contents of shards.
const (
	Posts Content = iota
	People
	Claims
	// Recalls are the tombstones that came before their posts. Apart from the posts, they do not pass for finished deletes.
	Recalls
)

// Shard is a term's home, or a part of it that was handed over.
type Shard struct {
	Home ring.Position `cbor:"1,keyasint,omitzero"`
	// Range is the whole of time in a home shard.
	Range Range `cbor:"2,keyasint,omitzero"`
	// Lane is the number of a lane, from 1 up. Those that earlier releases made have LaneBits: see turns.go.
	LaneBits uint8 `cbor:"3,keyasint,omitzero"`
	Lane     uint8 `cbor:"4,keyasint,omitzero"`
	// Tie is zero unless the shard is a part of one microsecond.
	Tie Tie `cbor:"5,keyasint,omitzero"`
}

// Term is a home shard, with the name under which receipts and answers show it.
type Term struct {
	Name  string
	Shard Shard
}

func home(content Content, purpose string, name []byte) Shard {
	return Shard{Home: posting.HomeOf(purpose, name) | ring.Position(content)}
}

// Word returns the home of a word, hashtag or label.
func Word(term string) Term { return Term{term, Shard{Home: posting.HomeOfWord(term)}} }

// Author returns the home of an author's posts, profile, claims or recalls.
func Author(key posting.Key, content Content) Shard {
	s := home(content, "author", key[:])
	if content == Claims {
		return atGate(s)
	}
	return s
}

// From returns the home of an author's posts or profile.
func From(key posting.Key, content Content) Term {
	return Term{"from:" + key.String(), Author(key, content)}
}

// CardOf returns the home of the card that gives the key of the author with this tag.
func CardOf(tag posting.AuthorTag) Term {
	return Term{"author:" + hex.EncodeToString(tag[:]), home(People, "card", tag[:])}
}

// TermsOf lists the homes of a post or profile, the author's own first.
func TermsOf(r *posting.Record) []Term {
	if r.Kind == posting.Card {
		return []Term{CardOf(r.ID.Author())}
	}
	if r.IsRemoval() {
		return []Term{From(r.Author, People)}
	}
	if r.Kind == posting.Profile {
		return profileTerms(r)
	}
	words := r.Words()
	terms := append(make([]Term, 0, 1+len(words)), From(r.Author, Posts))
	for _, word := range words {
		terms = append(terms, Word(word))
	}
	return terms
}

// TraitsOf lists the labels of a post that have no shard. Digests and sieves hold them as if they had.
func TraitsOf(post *posting.Record) []Term {
	_, traits := text.LabelTerms(post.Labels)
	return Words(traits)
}

// Content returns what the shard holds.
func (s Shard) Content() Content { return Content(s.Home & 3) }

// IsHome reports whether s is a term's home.
func (s Shard) IsHome() bool { return s == Shard{Home: s.Home} }

// Valid reports whether some chain of hand-overs could lead to s.
func (s Shard) Valid() bool {
	validLane := s.Lane == 0 || s.Lane <= MaxWidth && s.times().Depth >= EpochDepth
	if s.LaneBits > 0 {
		validLane = s.LaneBits <= MaxLaneBits && int(s.Lane) < 1<<s.LaneBits && s.times().Depth >= LaneDepth
	}
	return validLane && s.Range.valid() && s.Tie.valid() && (s.Tie.Words == 0 || s.Range.Depth > 0)
}

// Position is the shard's place on the ring.
func (s Shard) Position() ring.Position {
	if s.IsHome() {
		return s.Home
	}
	return ring.Place("range", s.appendTo(make([]byte, 0, shardSize)))
}

// times returns the range of the first words of the shard's IDs.
func (s Shard) times() Range {
	if s.Tie.Words > 0 {
		return RangeAt(s.Tie.Prefix[0], 64)
	}
	return s.Range
}

// bounds returns the least and the greatest ID of the shard's range.
func (s Shard) bounds() (low, high posting.ID) {
	return s.Tie.idAt(s.Range.Start, 0), s.Tie.idAt(s.Range.Last(), math.MaxUint64)
}

// Spans reports whether some IDs that begin with this word belong in the shard.
func (s Shard) Spans(order uint64) bool {
	return s.times().Contains(order) && s.turnsSinceOwn(order) == 0
}

// Holds reports whether an ID belongs in the shard.
func (s Shard) Holds(id posting.ID) bool {
	low, high := s.bounds()
	return s.Spans(id.Order()) && low.Compare(id) <= 0 && id.Compare(high) <= 0
}

// Newest returns the greatest ID, up to limit, that belongs in the shard.
func (s Shard) Newest(limit posting.ID) (posting.ID, bool) {
	low, id := s.bounds()
	if limit.Compare(id) < 0 {
		id = limit
	}
	order := id.Order()
	if behind := s.turnsSinceOwn(order); behind > 0 {
		if order>>sliceBits < behind {
			return posting.ID{}, false
		}
		id = posting.LastAt((order>>sliceBits-behind+1)<<sliceBits - 1)
	}
	return id, id.Compare(low) >= 0
}

const shardSize = 8 + 8 + 3

func (s Shard) appendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, uint64(s.Home))
	b = append(binary.BigEndian.AppendUint64(b, s.Range.Start), s.Range.Depth, s.LaneBits, s.Lane)
	if s.Tie.Words > 0 {
		b = s.Tie.appendTo(b)
	}
	return b
}

func readShard(b []byte) Shard {
	return Shard{
		Home:     ring.Position(binary.BigEndian.Uint64(b)),
		Range:    Range{Start: binary.BigEndian.Uint64(b[8:]), Depth: b[16]},
		LaneBits: b[17], Lane: b[18],
	}
}

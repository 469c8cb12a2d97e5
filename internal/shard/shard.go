// Package shard says where records live: the home shard of each term, the shards that it hands
// ranges to, and the form of their entries on disk. Everything here is a pure function.
package shard

import (
	"encoding/binary"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/text"
)

// Content is what a shard holds. It is the low two bits of the shard's home position, so an
// author's posts, profile and claims have the same replicas.
type Content uint8

// The contents of shards.
const (
	Posts Content = iota
	People
	Claims
)

// MaxPrefixChars is the longest username prefix with a shard. Longer ones filter that shard.
const MaxPrefixChars = 8

// Shard is a term's home, or a part of it that was handed over.
type Shard struct {
	_    struct{} `cbor:",toarray"`
	Home ring.Position
	// Range is the whole of time in a home shard.
	Range Range
	// The shard holds one of 2^LaneBits lanes of its range.
	LaneBits, Lane uint8
}

// Term is a home shard, with the name under which receipts and answers show it.
type Term struct {
	Name  string
	Shard Shard
}

func home(content Content, purpose string, name []byte) Shard {
	return Shard{Home: ring.Place(purpose, []byte{text.Version}, name)&^3 | ring.Position(content)}
}

// Word returns the home of a word or hashtag.
func Word(term string) Term { return Term{term, home(Posts, "word", []byte(term))} }

// Author returns the home of an author's posts, profile or claims.
func Author(key posting.Key, content Content) Shard { return home(content, "author", key[:]) }

// From returns the home of an author's posts or profile.
func From(key posting.Key, content Content) Term {
	return Term{"from:" + key.String(), Author(key, content)}
}

// Username returns the home of the profiles with exactly this folded name.
func Username(name string) Term { return Term{"name:" + name, home(People, "name", []byte(name))} }

// Prefix returns the home of the profiles whose folded names start with prefix and go on.
func Prefix(prefix string) Term {
	letters := []rune(prefix)
	prefix = string(letters[:min(len(letters), MaxPrefixChars)])
	return Term{"prefix:" + prefix, home(People, "prefix", []byte(prefix))}
}

// TermsOf lists the homes of a post or profile, the author's own first.
func TermsOf(r *posting.Record) []Term {
	if r.Kind == posting.Profile {
		terms, letters := []Term{From(r.Author, People), Username(r.Name)}, []rune(r.Name)
		for n := 1; n < len(letters) && n <= MaxPrefixChars; n++ {
			terms = append(terms, Prefix(string(letters[:n])))
		}
		return terms
	}
	words := text.Terms(r.Text)
	terms := append(make([]Term, 0, 1+len(words)), From(r.Author, Posts))
	for _, word := range words {
		terms = append(terms, Word(word))
	}
	return terms
}

// Content returns what the shard holds.
func (s Shard) Content() Content { return Content(s.Home & 3) }

// IsHome reports whether s is a term's home.
func (s Shard) IsHome() bool { return s == Shard{Home: s.Home} }

// Valid reports whether some chain of hand-overs could lead to s.
func (s Shard) Valid() bool {
	return s.Content() <= Claims && s.Range.valid() && s.LaneBits <= MaxLaneBits && int(s.Lane) < 1<<s.LaneBits &&
		(s.LaneBits == 0 || s.Range.Depth >= LaneDepth)
}

// Position is the shard's place on the ring.
func (s Shard) Position() ring.Position {
	if s.IsHome() {
		return s.Home
	}
	return ring.Place("range", s.appendTo(make([]byte, 0, shardSize)))
}

// Holds reports whether IDs of this order belong in the shard.
func (s Shard) Holds(order uint64) bool {
	return s.Range.Contains(order) && laneOf(order, s.LaneBits) == s.Lane
}

// Newest returns the greatest order, up to limit, that belongs in the shard.
func (s Shard) Newest(limit uint64) (uint64, bool) {
	order := min(limit, s.Range.Last())
	if behind := uint64(laneOf(order, s.LaneBits)-s.Lane) & (1<<s.LaneBits - 1); behind > 0 {
		if order>>sliceBits < behind {
			return 0, false
		}
		order = (order>>sliceBits-behind+1)<<sliceBits - 1
	}
	return order, order >= s.Range.Start
}

const shardSize = 8 + 8 + 3

func (s Shard) appendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, uint64(s.Home))
	return append(binary.BigEndian.AppendUint64(b, s.Range.Start), s.Range.Depth, s.LaneBits, s.Lane)
}

func readShard(b []byte) Shard {
	return Shard{
		Home:     ring.Position(binary.BigEndian.Uint64(b)),
		Range:    Range{Start: binary.BigEndian.Uint64(b[8:]), Depth: b[16]},
		LaneBits: b[17], Lane: b[18],
	}
}

package sieve

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Span is the entries at a position with Low <= ID <= High. High is at most shard.Top.
type Span struct {
	At        ring.Position
	Low, High posting.ID
}

// Scan goes through a span, highest first, and skips the entries that a block shows to be of no interest.
type Scan struct {
	Span
	// Needs are what a post of interest has. Run changes their order.
	Needs []shard.Need
	// Concerns, if set, is false for the IDs of no interest. It is given only their first 16 bytes.
	Concerns func(posting.ID) bool
	// WantsTombstones reports whether those between two IDs are of interest.
	WantsTombstones func(low, high posting.ID) bool
	// Visit gets every entry of interest and any number of others. It reports whether the scan goes on.
	Visit func(posting.ID, shard.Value) bool

	// Skipped counts the entries that were not visited, and Unsieved those that lay in no block.
	Skipped, Unsieved int
}

// Run scans until Visit stops it.
func (s *Scan) Run(tx store.Reader) {
	unsieved := func(id posting.ID, value shard.Value) bool {
		s.Unsieved++
		return s.Visit(id, value)
	}
	high, more := s.High, s.Low.Compare(s.High) <= 0
	eachBlock(tx, s.At, s.Low, s.High, func(b block) bool {
		if more = more && eachEntry(tx, s.At, b.high.Next(), high, unsieved) && s.sift(tx, &b); more {
			high, more = b.low.Previous()
		}
		return more
	})
	if more {
		eachEntry(tx, s.At, s.Low, high, unsieved)
	}
}

// candidates may include places that the block does not have.
func (s *Scan) candidates(tx store.Reader, b *block) places {
	found, wantsTombstones := b.tombstones.complement(), s.WantsTombstones(b.low, b.high)
	if !wantsTombstones && b.tombstones != (places{}) {
		found.unite(new(b.holding(tx, edited)))
	}
	for i, need := range s.Needs {
		var met places
		for _, spelling := range need {
			spelled := found
			for _, term := range spelling {
				spelled.intersect(new(b.holding(tx, term.Shard.Home)))
			}
			met.unite(&spelled)
		}
		if found = met; found == (places{}) {
			s.Needs[0], s.Needs[i] = need, s.Needs[0] // it will probably rule the next block out too
			break
		}
	}
	if wantsTombstones {
		found.unite(&b.tombstones)
	}
	return found
}

// sift reports whether the scan goes on below the block.
func (s *Scan) sift(tx store.Reader, b *block) bool {
	candidates := s.candidates(tx, b)
	if candidates == (places{}) && s.Low.Compare(b.low) <= 0 && b.high.Compare(s.High) <= 0 {
		s.Skipped += b.entries
		return true
	}
	all := stems(tx.Get(store.Sieves, b.key(stemsPart)))
	first := sort.Search(b.entries, func(i int) bool { return bytes.Compare(all.at(i), s.High[:stemBytes]) <= 0 })
	end := sort.Search(b.entries, func(i int) bool { return bytes.Compare(all.at(i), s.Low[:stemBytes]) < 0 })
	// A stem does not tell an author's posts of one moment apart. So all are visited if one is, or if a bound parts them.
	isWanted := func(i int) bool {
		isParted := i == first && all.begins(i, s.High) || i == end-1 && all.begins(i, s.Low)
		return isParted || candidates.has(i) && (s.Concerns == nil || s.Concerns(all.lowest(i)))
	}
	for top, bottom := range all.runs(first, end, isWanted) {
		s.Skipped, first = s.Skipped+top-first, bottom+1
		if !s.visitWithin(tx, b, all.lowest(bottom), all.highest(top)) {
			return false
		}
	}
	s.Skipped += end - first
	return true
}

func (s *Scan) visitWithin(tx store.Reader, b *block, low, high posting.ID) bool {
	low = slices.MaxFunc([]posting.ID{low, b.low, s.Low}, posting.ID.Compare)
	high = slices.MinFunc([]posting.ID{high, b.high, s.High}, posting.ID.Compare)
	return eachEntry(tx, s.At, low, high, s.Visit)
}

type stems []byte

func (s stems) at(place int) []byte { return s[place*stemBytes:][:stemBytes] }

func (s stems) begins(place int, id posting.ID) bool { return bytes.Equal(s.at(place), id[:stemBytes]) }

// runs yields the first and last place of each stretch of wanted ones, with their ties.
func (s stems) runs(first, end int, isWanted func(int) bool) iter.Seq2[int, int] {
	tiesAbove := func(place int) bool { return bytes.Equal(s.at(place), s.at(place-1)) }
	return func(yield func(top, bottom int) bool) {
		for i := first; i < end; i++ {
			if !isWanted(i) {
				continue
			}
			top := i
			for top > first && tiesAbove(top) {
				top--
			}
			for i+1 < end && (isWanted(i+1) || tiesAbove(i+1)) {
				i++
			}
			if !yield(top, i) {
				return
			}
		}
	}
}

func (s stems) lowest(place int) (id posting.ID) {
	copy(id[:], s.at(place))
	return id
}

func (s stems) highest(place int) posting.ID {
	id := posting.LastAt(math.MaxUint64)
	copy(id[:], s.at(place))
	return id
}

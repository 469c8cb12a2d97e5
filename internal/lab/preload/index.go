// Package preload writes a network's past straight into its peers' stores, as
// publishing it would have left them.
package preload

import (
	"bytes"
	"cmp"
	"iter"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
)

// The ring is cut into this many sectors by its top byte, so that cores can sort them apart.
const sectors = 256

func sectorOf(p ring.Position) int { return int(p >> 56) }

// Index is every entry of every shard, in the order of their keys.
type Index struct{ sectors [sectors][]entry }

type entry struct {
	key   shard.Key
	value shard.Value
}

// signed is a record with what all its entries have in common.
type signed struct {
	record *posting.Record
	atHome shard.Value
}

// mention says that a record belongs to the term with this home.
type mention struct {
	home ring.Position
	*signed
}

// NewIndex lays out n records, which it asks for on all cores. It keeps only
// the entries at positions that wanted accepts.
func NewIndex(n int, record func(i int) (*posting.Record, error), wanted func(ring.Position) bool) (*Index, error) {
	workers := runtime.GOMAXPROCS(0)
	mentions := make([][sectors][]mention, workers)
	err := Parallel(workers, func(worker int) error {
		for i := worker; i < n; i += workers {
			r, err := record(i)
			if err != nil {
				return err
			}
			s, terms := &signed{record: r}, shard.TermsOf(r)
			home := shard.Entry{Shard: terms[0].Shard, Record: r}
			if r.Kind == posting.Post {
				home.Terms = terms
			}
			_, s.atHome = home.Encode()
			for _, term := range terms {
				list := &mentions[worker][sectorOf(term.Shard.Home)]
				*list = append(*list, mention{term.Shard.Home, s})
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}

	// A range that is handed over lands anywhere on the ring, hence a second sort.
	var laidOut [sectors]Index
	_ = Parallel(sectors, func(sector int) error {
		var all []mention
		for worker := range mentions {
			all = append(all, mentions[worker][sector]...)
			mentions[worker][sector] = nil
		}
		laidOut[sector].addTerms(all, wanted)
		return nil
	})
	index := &Index{}
	return index, Parallel(sectors, func(sector int) error {
		all := &index.sectors[sector]
		for from := range laidOut {
			*all = append(*all, laidOut[from].sectors[sector]...)
			laidOut[from].sectors[sector] = nil
		}
		slices.SortFunc(*all, func(a, b entry) int { return bytes.Compare(a.key[:], b.key[:]) })
		*all = slices.CompactFunc(*all, func(a, b entry) bool { return a.key == b.key })
		return nil
	})
}

func (x *Index) addTerms(mentions []mention, wanted func(ring.Position) bool) {
	slices.SortFunc(mentions, func(a, b mention) int {
		if a.home != b.home {
			return cmp.Compare(a.home, b.home)
		}
		return a.record.ID.Compare(b.record.ID)
	})
	var ids []posting.ID
	for len(mentions) > 0 {
		ids = ids[:0]
		for len(ids) < len(mentions) && mentions[len(ids)].home == mentions[0].home {
			ids = append(ids, mentions[len(ids)].record.ID)
		}
		for _, part := range shard.Layout(shard.Shard{Home: mentions[0].home}, ids) {
			if wanted(part.Shard.Position()) {
				x.addPart(part, mentions[part.First:part.End])
			}
		}
		mentions = mentions[len(ids):]
	}
}

func (x *Index) addPart(part shard.Part, mentions []mention) {
	position := part.Shard.Position()
	list := &x.sectors[sectorOf(position)]
	for _, m := range mentions {
		e := entry{shard.KeyAt(position, m.record.ID), m.atHome}
		if !part.Shard.IsHome() {
			e.key, e.value = (&shard.Entry{Shard: part.Shard, Record: m.record}).Encode()
		}
		*list = append(*list, e)
	}
	for _, handover := range part.Handovers {
		key, value := (&shard.Entry{Shard: part.Shard, Handover: handover}).Encode()
		*list = append(*list, entry{key, value})
	}
}

// keyRange is the keys from one to another, both included.
type keyRange struct{ first, last shard.Key }

// keyRanges returns the keys of an arc in rising order: in two pieces if it passes zero.
func keyRanges(arc ring.Arc) []keyRange {
	piece := func(from, to ring.Position) keyRange {
		return keyRange{shard.KeyAt(from, posting.ID{}), shard.KeyAt(to, posting.ID(bytes.Repeat([]byte{0xff}, len(posting.ID{}))))}
	}
	if arc.From+1 <= arc.To {
		return []keyRange{piece(arc.From+1, arc.To)}
	}
	return []keyRange{piece(0, arc.To), piece(arc.From+1, ^ring.Position(0))}
}

// Entries yields the keys and values on an arc, in rising order of key.
func (x *Index) Entries(arc ring.Arc) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, keys := range keyRanges(arc) {
			for _, sector := range x.sectors[keys.first[0] : int(keys.last[0])+1] {
				i := sort.Search(len(sector), func(i int) bool { return bytes.Compare(sector[i].key[:], keys.first[:]) >= 0 })
				for ; i < len(sector) && bytes.Compare(sector[i].key[:], keys.last[:]) <= 0; i++ {
					if !yield(sector[i].key[:], sector[i].value) {
						return
					}
				}
			}
		}
	}
}

// Fill puts an arc's entries on a simulated disk. If shared is not nil it must
// hold the whole index, and the disk refers to it instead of taking a copy.
func (x *Index) Fill(disk *store.Disk, arc ring.Arc, shared *store.Run) (err error) {
	if shared == nil {
		if shared, err = store.NewRun(x.Entries(arc)); err != nil {
			return err
		}
	}
	for _, keys := range keyRanges(arc) {
		if err := disk.Share(store.Postings, shared, keys.first[:], keys.last[:]); err != nil {
			return err
		}
	}
	return nil
}

// Parallel calls f for 0 to n-1 on all cores, and returns the first error.
func Parallel(n int, f func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { return f(i) })
	}
	return group.Wait()
}

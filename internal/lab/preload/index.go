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
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
)

// Past is the records of a network, by number. Its functions are called on all cores.
type Past struct {
	Count int
	// Draft returns as much of a record as decides its shards: kind, author, text or
	// folded name, and the order of its ID. It is called for every record.
	Draft func(i int) (*posting.Record, error)
	// Sign returns the whole record. It is called only for those that are wanted.
	Sign func(i int) (*posting.Record, error)
}

// Index is every entry of the wanted shards, in the order of their keys.
type Index struct {
	layout
	items []item // in the order of their IDs, and numbered so in the layout
}

// item is a record or a hand-over, held once however many shards have it.
type item struct {
	id     posting.ID
	atHome shard.Value
	number uint32 // before the items were sorted
}

// NewIndex lays out the past, and keeps the entries at positions that wanted accepts.
func NewIndex(past Past, wanted func(ring.Position) bool) (*Index, error) {
	x := &Index{}
	if err := x.layOut(past, wanted); err != nil {
		return nil, err
	}
	places := make([]uint32, past.Count+len(x.handovers))
	for _, sector := range x.sectors {
		for _, e := range sector {
			if places[e.item] == 0 {
				places[e.item], x.items = 1, append(x.items, item{number: e.item})
			}
		}
	}
	if err := Parallel(len(x.items), func(i int) error { return x.fill(&x.items[i], past) }); err != nil {
		return nil, err
	}
	slices.SortFunc(x.items, func(a, b item) int { return a.id.Compare(b.id) })
	for place, it := range x.items {
		places[it.number] = uint32(place)
	}
	return x, Parallel(sectors, func(sector int) error {
		entries := x.sectors[sector]
		for i := range entries {
			entries[i].item = places[entries[i].item]
		}
		slices.SortFunc(entries, func(a, b entry) int {
			return cmp.Or(cmp.Compare(a.position(), b.position()), cmp.Compare(a.item, b.item))
		})
		x.sectors[sector] = slices.CompactFunc(entries, func(a, b entry) bool {
			return a.position() == b.position() && x.items[a.item].id == x.items[b.item].id
		})
		return nil
	})
}

func (x *Index) fill(it *item, past Past) (err error) {
	var e shard.Entry
	if n := int(it.number); n >= past.Count {
		e.Handover = x.handovers[n-past.Count]
	} else if e.Record, err = past.Sign(n); err != nil {
		return err
	}
	key, value := e.Encode()
	_, it.id = shard.SplitKey(key[:])
	it.atHome = value
	return nil
}

// encode returns an entry's key and value. Away from home, a value starts by naming
// its shard. Putting that in front spares splitting the post into terms again.
func (x *Index) encode(e entry) (shard.Key, shard.Value) {
	it := &x.items[e.item]
	key := shard.KeyAt(e.position(), it.id)
	naming, away := x.namings[e.position()]
	if !away {
		return key, it.atHome
	}
	value := slices.Concat(naming, it.atHome[1:])
	value[0] |= it.atHome[0]
	return key, value
}

// Entries yields the keys and values on an arc, in rising order of key.
func (x *Index) Entries(arc ring.Arc) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, s := range stretches(arc) {
			for _, sector := range x.sectors[sectorOf(s.first) : sectorOf(s.last)+1] {
				i := sort.Search(len(sector), func(i int) bool { return sector[i].position() >= s.first })
				for ; i < len(sector) && sector[i].position() <= s.last; i++ {
					if key, value := x.encode(sector[i]); !yield(key[:], value) {
						return
					}
				}
			}
		}
	}
}

// stretch is the positions from one to another, both included.
type stretch struct{ first, last ring.Position }

// stretches returns an arc in rising order: in two pieces if it passes zero.
func stretches(arc ring.Arc) []stretch {
	if arc.From+1 <= arc.To {
		return []stretch{{arc.From + 1, arc.To}}
	}
	return []stretch{{0, arc.To}, {arc.From + 1, ^ring.Position(0)}}
}

// Fill puts an arc's entries on a simulated disk. If shared is not nil it must
// hold the whole index, and the disk refers to it instead of taking a copy.
func (x *Index) Fill(disk *store.Disk, arc ring.Arc, shared *store.Run) (err error) {
	if shared == nil {
		if shared, err = store.NewRun(x.Entries(arc)); err != nil {
			return err
		}
	}
	top := posting.ID(bytes.Repeat([]byte{0xff}, len(posting.ID{})))
	for _, s := range stretches(arc) {
		first, last := shard.KeyAt(s.first, posting.ID{}), shard.KeyAt(s.last, top)
		if err := disk.Share(store.Postings, shared, first[:], last[:]); err != nil {
			return err
		}
	}
	return nil
}

// Parallel calls f for 0 to n-1 on all cores, and stops at the first error.
func Parallel(n int, f func(i int) error) error {
	var group errgroup.Group
	var taken atomic.Int64
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() error {
			for i := taken.Add(1); i <= int64(n); i = taken.Add(1) {
				if err := f(int(i - 1)); err != nil {
					taken.Store(int64(n))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

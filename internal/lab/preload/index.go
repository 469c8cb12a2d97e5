// Package preload writes a network's past straight into its peers' stores, as
// publishing it would have left them.
package preload

import (
	"bytes"
	"iter"
	"runtime"
	"slices"
	"sort"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// Index is every entry of the wanted shards, in the order of their keys.
type Index struct {
	past    *workload.Past
	parts   []part  // by position, with each record's place in numbers for its number
	numbers []int32 // of the records in them, rising
	records []record
}

// record is held once however many shards have it.
type record struct {
	id     posting.ID
	atHome shard.Value
}

// NewIndex lays out the past, and keeps the shards at positions that wanted accepts. They have no entries until Sign.
func NewIndex(past *workload.Past, smallShards bool, wanted func(ring.Position) bool) (*Index, error) {
	parts, err := layOut(past, smallShards, wanted)
	x := &Index{past: past, parts: parts}
	for _, p := range parts {
		x.numbers = append(x.numbers, p.records...)
	}
	slices.Sort(x.numbers)
	x.numbers = slices.Clone(slices.Compact(x.numbers))
	if err != nil {
		return nil, err
	}
	return x, Parallel(len(parts), func(i int) error {
		for j, number := range parts[i].records {
			place, _ := slices.BinarySearch(x.numbers, number)
			parts[i].records[j] = int32(place)
		}
		return nil
	})
}

// Records counts the distinct records in the wanted shards.
func (x *Index) Records() int { return len(x.numbers) }

// Sign makes those records. It calls step for each, on all cores, and stops if that fails.
func (x *Index) Sign(step func() error) error {
	x.records = make([]record, len(x.numbers))
	err := Parallel(len(x.numbers), func(i int) (err error) {
		var e shard.Entry
		if n := int(x.numbers[i]); n < x.past.Posts {
			e.Record, err = x.past.SignPost(n)
		} else if n -= x.past.Posts; n < x.past.Profiles {
			e.Record, err = x.past.SignProfile(n)
		} else {
			e.Record = (&posting.Record{Author: x.past.Signer(n - x.past.Profiles).Key()}).Card()
		}
		if err != nil {
			return err
		}
		_, value := e.Encode()
		x.records[i] = record{e.Record.ID, value}
		return step()
	})
	if err != nil {
		return err
	}
	return Parallel(len(x.parts), func(i int) error {
		p := &x.parts[i]
		_, p.naming = (&shard.Entry{Shard: p.shard}).Encode()
		p.naming = slices.Clone(p.naming)
		p.bytes = (len(p.records) + len(p.handovers)) * (len(shard.Key{}) + len(p.naming))
		for _, i := range p.records {
			p.bytes += len(x.records[i].atHome) - 1
		}
		return nil
	})
}

// partsOn yields the parts on an arc, in rising order of position.
func (x *Index) partsOn(arc ring.Arc) iter.Seq[*part] {
	return func(yield func(*part) bool) {
		for _, s := range stretches(arc) {
			i := sort.Search(len(x.parts), func(i int) bool { return x.parts[i].position >= s.first })
			for ; i < len(x.parts) && x.parts[i].position <= s.last; i++ {
				if !yield(&x.parts[i]) {
					return
				}
			}
		}
	}
}

// Entries yields the keys and values on an arc, in rising order of key. It reuses their memory.
func (x *Index) Entries(arc ring.Arc) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var room []byte
		for p := range x.partsOn(arc) {
			if !x.yieldPart(p, &room, yield) {
				return
			}
		}
	}
}

// yieldPart builds each entry in room.
func (x *Index) yieldPart(p *part, room *[]byte, yield func(key, value []byte) bool) bool {
	entry := func(id posting.ID, atHome shard.Value) bool {
		key := shard.KeyAt(p.position, id)
		*room = append(append(append((*room)[:0], key[:]...), p.naming...), atHome[1:]...)
		(*room)[len(key)] |= atHome[0]
		return yield((*room)[:len(key)], (*room)[len(key):])
	}
	for batch := range slices.Chunk(p.records, 32) {
		x.prefetch(batch)
		for _, i := range batch {
			if r := &x.records[i]; !entry(r.id, r.atHome) {
				return false
			}
		}
	}
	for _, h := range p.handovers {
		if !entry(shard.HandoverID(h), shard.Value{0}) {
			return false
		}
	}
	return true
}

// prefetch reads records that lie all over memory, in a loop short enough for the misses to overlap.
func (x *Index) prefetch(records []int32) {
	const cacheLine = 64
	var sum byte
	for _, i := range records {
		for at, value := 0, x.records[i].atHome; at < len(value); at += cacheLine {
			sum += value[at]
		}
	}
	runtime.KeepAlive(sum)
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
func (x *Index) Fill(disk *simdisk.Disk, arc ring.Arc, shared *simdisk.Run) (err error) {
	if shared == nil {
		count, size := 0, 0
		for p := range x.partsOn(arc) {
			count, size = count+len(p.records)+len(p.handovers), size+p.bytes
		}
		if shared, err = simdisk.NewSizedRun(x.Entries(arc), count, size); err != nil {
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

package preload

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
)

// The ring is cut into this many sectors by its top byte, so that cores can sort them apart.
const sectors = 256

func sectorOf(p ring.Position) int { return int(p >> 56) }

// entry says that an item belongs at a position. That is split so that an entry
// takes 12 bytes and not 16: there are hundreds of millions.
type entry struct{ high, low, item uint32 }

func entryAt(p ring.Position, item int) entry { return entry{uint32(p >> 32), uint32(p), uint32(item)} }

func (e entry) position() ring.Position { return ring.Position(e.high)<<32 | ring.Position(e.low) }

// layout says which items lie at the wanted positions. The records of the past
// are the first items, and the hand-overs follow.
type layout struct {
	mu        sync.Mutex
	sectors   [sectors][]entry
	handovers []shard.Handover
	// namings has, for each shard that is not a home, the start of its values.
	namings map[ring.Position]shard.Value
}

// layOut needs a draft of every record: a range that a long list hands over lands
// anywhere on the ring, and its bounds depend on the whole list.
func (l *layout) layOut(past Past, wanted func(ring.Position) bool) error {
	l.namings = map[ring.Position]shard.Value{}
	workers := runtime.GOMAXPROCS(0)
	atHomes, orders := make([][sectors][]entry, workers), make([]uint64, past.Count)
	err := Parallel(workers, func(worker int) error {
		for i := worker * past.Count / workers; i < (worker+1)*past.Count/workers; i++ {
			draft, err := past.Draft(i)
			if err != nil {
				return err
			}
			orders[i] = draft.ID.Order()
			for _, term := range shard.TermsOf(draft) {
				list := &atHomes[worker][sectorOf(term.Shard.Home)]
				*list = append(*list, entryAt(term.Shard.Home, i))
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return Parallel(sectors, func(sector int) error {
		var all []entry
		for worker := range atHomes {
			all = append(all, atHomes[worker][sector]...)
			atHomes[worker][sector] = nil
		}
		slices.SortFunc(all, func(a, b entry) int { return cmp.Compare(a.position(), b.position()) })
		for len(all) > 0 {
			n := 1
			for n < len(all) && all[n].position() == all[0].position() {
				n++
			}
			l.addTerm(all[:n], orders, wanted)
			all = all[n:]
		}
		return nil
	})
}

func (l *layout) addTerm(list []entry, orders []uint64, wanted func(ring.Position) bool) {
	slices.SortFunc(list, func(a, b entry) int { return cmp.Compare(orders[a.item], orders[b.item]) })
	for _, part := range shard.Layout(shard.Shard{Home: list[0].position()}, len(list), func(i int) uint64 { return orders[list[i].item] }) {
		if wanted(part.Shard.Position()) {
			l.addPart(part, list[part.First:part.End], len(orders))
		}
	}
}

func (l *layout) addPart(part shard.Part, list []entry, records int) {
	position := part.Shard.Position()
	l.mu.Lock()
	defer l.mu.Unlock()
	sector := &l.sectors[sectorOf(position)]
	for _, e := range list {
		*sector = append(*sector, entryAt(position, int(e.item)))
	}
	for _, handover := range part.Handovers {
		*sector = append(*sector, entryAt(position, records+len(l.handovers)))
		l.handovers = append(l.handovers, handover)
	}
	if !part.Shard.IsHome() {
		_, l.namings[position] = (&shard.Entry{Shard: part.Shard}).Encode()
	}
}

package preload

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// part is one shard at rest. Records are numbered: the past's posts, then the authors' profiles, then their cards.
type part struct {
	position  ring.Position
	shard     shard.Shard
	records   []int32 // in the order of their IDs
	handovers []shard.Handover
	// Away from home, a value starts by naming its shard. Putting that in front spares splitting the post into terms again.
	naming shard.Value
	bytes  int // of its keys and values. Sign sets both.
}

// layout finds the shards at the wanted positions. It must visit every term, since a range that a long
// list hands over lands anywhere on the ring, but it makes no more of a list than is wanted.
type layout struct {
	past   *workload.Past
	small  bool
	wanted func(ring.Position) bool

	mu    sync.Mutex
	parts []part
}

func layOut(past *workload.Past, small bool, wanted func(ring.Position) bool) ([]part, error) {
	l := &layout{past: past, small: small, wanted: wanted}
	for _, add := range []func() error{l.addWords, l.addAuthors, l.addProfiles} {
		if err := add(); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(l.parts, func(a, b part) int { return cmp.Compare(a.position, b.position) })
	return l.parts, nil
}

func (l *layout) postOrder(n int32) uint64 { return posting.OrderAt(l.past.Time(int(n))) }

func (l *layout) addWords() error {
	return byHome(len(l.past.Texts), func(i int) ([]shard.Term, error) {
		return shard.TermsOf(&posting.Record{Kind: posting.Post, Text: l.past.Texts[i]})[1:], nil // but for the author's
	}, func(home shard.Shard, texts []int32) {
		length, at := l.past.With(texts)
		l.add(home, length, at, l.postOrder)
	})
}

func (l *layout) addAuthors() error {
	if l.past.Posts == 0 {
		return nil
	}
	return Parallel(l.past.Authors, func(author int) error {
		if count := l.past.CountBy(author); count > 0 {
			posts := sync.OnceValue(func() []int32 { return l.past.By(author) })
			key := l.past.Signer(author).Key()
			l.add(shard.Author(key, shard.Posts), count, func(i int) int32 { return posts()[i] }, l.postOrder)
			card := func(int) int32 { return int32(l.past.Posts + l.past.Profiles + author) }
			l.add(shard.CardOf(key.Tag()).Shard, 1, card, func(int32) uint64 { return 0 })
		}
		return nil
	})
}

func (l *layout) addProfiles() error {
	orders := make([]uint64, l.past.Profiles)
	order := func(record int32) uint64 { return orders[int(record)-l.past.Posts] }
	return byHome(l.past.Profiles, func(author int) ([]shard.Term, error) {
		key, profile := l.past.Signer(author).Key(), l.past.Author(author).Profile
		name, err := text.FoldUsername(profile.Username)
		orders[author] = posting.ID(key).Order()
		return shard.TermsOf(&posting.Record{Kind: posting.Profile, Author: key, Name: name, DisplayName: profile.DisplayName}), err
	}, func(home shard.Shard, authors []int32) {
		slices.SortFunc(authors, func(a, b int32) int { return cmp.Compare(orders[a], orders[b]) })
		l.add(home, len(authors), func(i int) int32 { return int32(l.past.Posts) + authors[i] }, order)
	})
}

// add keeps the wanted parts of a term's list.
func (l *layout) add(home shard.Shard, length int, at func(i int) int32, order func(record int32) uint64) {
	capacity := shard.LimitsOf(l.small).CapacityOf(home)
	for _, laid := range shard.Layout(home, capacity, length, func(i int) uint64 { return order(at(i)) }) {
		p := part{position: laid.Shard.Position(), shard: laid.Shard, handovers: laid.Handovers}
		if !l.wanted(p.position) {
			continue
		}
		p.records = make([]int32, laid.End-laid.First)
		for i := range p.records {
			p.records[i] = at(laid.First + i)
		}
		l.mu.Lock()
		l.parts = append(l.parts, p)
		l.mu.Unlock()
	}
}

// byHome calls visit, on all cores, with each home and the rising numbers of the things whose terms name it.
func byHome(things int, termsOf func(i int) ([]shard.Term, error), visit func(home shard.Shard, things []int32)) error {
	// The ring is cut into sectors by its top byte, so that cores can sort them apart.
	const sectors = 256
	type entry struct {
		home  ring.Position
		thing int32
	}
	found := make([][sectors][]entry, runtime.GOMAXPROCS(0))
	err := Parallel(len(found), func(worker int) error {
		for i := worker; i < things; i += len(found) {
			terms, err := termsOf(i)
			if err != nil {
				return err
			}
			for _, term := range terms {
				sector := &found[worker][term.Shard.Home>>56]
				*sector = append(*sector, entry{term.Shard.Home, int32(i)})
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return Parallel(sectors, func(sector int) error {
		var all []entry
		for worker := range found {
			all, found[worker][sector] = append(all, found[worker][sector]...), nil
		}
		slices.SortFunc(all, func(a, b entry) int { return cmp.Or(cmp.Compare(a.home, b.home), cmp.Compare(a.thing, b.thing)) })
		var list []int32
		for i, e := range all {
			if list = append(list, e.thing); i+1 == len(all) || all[i+1].home != e.home {
				visit(shard.Shard{Home: e.home}, slices.Compact(list))
				list = list[:0]
			}
		}
		return nil
	})
}

package sieve

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
)

var (
	noon  = time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)
	storm = shard.Word("storm").Shard
	whole = Span{At: storm.Home, High: shard.Top()}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fixture is a shard, and what it should hold.
type fixture struct {
	*testing.T
	store.Store
	rng     *rand.Rand
	authors []posting.Signer
	entries map[posting.ID]*shard.Entry
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{T: t, Store: simdisk.NewDisk().Open(), rng: rand.New(rand.NewPCG(seed, 1))}
	f.entries = map[posting.ID]*shard.Entry{}
	for i := range 2 {
		f.authors = append(f.authors, posting.Signer{Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i))})
	}
	t.Cleanup(func() { f.Close() })
	return f
}

func (f *fixture) put(record *posting.Record) {
	e := &shard.Entry{Shard: storm, Record: record}
	f.entries[record.ID] = e
	key, value := e.Encode()
	must(0, f.Update(func(w store.Writer) error { return cmp.Or(w.Put(store.Postings, key[:], value), Forget(w, key)) }))
}

func (f *fixture) word() string { return fmt.Sprint("w", f.rng.IntN(1+f.rng.IntN(300))) }

// post adds posts at so many different moments.
func (f *fixture) post(n, moments, words int) {
	for range n {
		text := []string{"storm"}
		for range words {
			text = append(text, f.word())
		}
		at := noon.Add(time.Duration(f.rng.IntN(moments)) * time.Second)
		f.put(must(f.authors[f.rng.IntN(2)].Post(at, strings.Join(text, " "))))
	}
}

func (f *fixture) ids() []posting.ID {
	return slices.SortedFunc(maps.Keys(f.entries), posting.ID.Compare)
}

func (f *fixture) anyID() posting.ID { return f.ids()[f.rng.IntN(len(f.entries))] }

func (f *fixture) delete(id posting.ID) {
	for _, author := range f.authors {
		if id.By(author.Key()) {
			f.put(must(author.Tombstone(id)))
		}
	}
}

func (f *fixture) edit(id posting.ID) {
	for _, author := range f.authors {
		if post := f.entries[id].Record; id.By(author.Key()) && post.Kind == posting.Post {
			f.put(must(author.Edit(post, noon, "storm "+f.word())))
		}
	}
}

func (f *fixture) drop(id posting.ID) {
	delete(f.entries, id)
	key := shard.KeyAt(storm.Home, id)
	must(0, f.Update(func(w store.Writer) error { return cmp.Or(w.Delete(store.Postings, key[:]), Forget(w, key)) }))
}

func (f *fixture) sieve(span Span) {
	for more := true; more; {
		var err error
		if span, more, err = Extend(f.Store, span); err != nil {
			f.Fatal(err)
		}
	}
}

func (f *fixture) anySpan() Span {
	ends := []posting.ID{f.anyID(), f.anyID().Next()}
	if slices.SortFunc(ends, posting.ID.Compare); f.rng.IntN(3) == 0 {
		return whole
	}
	return Span{At: storm.Home, Low: ends[0], High: ends[1]}
}

func (f *fixture) run(s *Scan, tombstones bool) (visited []posting.ID) {
	s.WantsTombstones = func(_, _ posting.ID) bool { return tombstones }
	s.Visit = func(id posting.ID, _ shard.Value) bool {
		visited = append(visited, id)
		return true
	}
	must(0, f.View(func(tx store.Reader) error {
		s.Run(tx)
		return nil
	}))
	return visited
}

func meets(e *shard.Entry, needs []shard.Need) bool {
	lacked := func(term shard.Term) bool { return !slices.Contains(e.PostTerms(), term) }
	isSpelled := func(terms []shard.Term) bool { return !slices.ContainsFunc(terms, lacked) }
	return !slices.ContainsFunc(needs, func(need shard.Need) bool { return !slices.ContainsFunc(need, isSpelled) })
}

func (f *fixture) checkAnyScan() {
	s, tombstones := &Scan{Span: f.anySpan()}, f.rng.IntN(2) == 0
	for range f.rng.IntN(3) {
		need := shard.Need{shard.Words([]string{f.word()}), shard.Words([]string{"w0", f.word()})}
		s.Needs = append(s.Needs, need[:1+f.rng.IntN(2)])
	}
	if f.rng.IntN(2) == 0 {
		s.Concerns = func(id posting.ID) bool { return id[8] == posting.FirstBy(f.authors[0].Key())[8] }
	}
	visited, inSpan := f.run(s, tombstones), 0
	passed := len(visited) + s.Skipped
	for _, id := range slices.Backward(f.ids()) {
		if id.Compare(s.Low) < 0 || id.Compare(s.High) > 0 {
			continue
		}
		inSpan++
		wanted := tombstones
		if e := f.entries[id]; e.Record.Kind == posting.Post {
			wanted = meets(e, s.Needs) || tombstones && e.Record.IsEdit()
		}
		if len(visited) > 0 && visited[0] == id {
			visited = visited[1:]
		} else if wanted && (s.Concerns == nil || s.Concerns(id)) {
			f.Fatalf("a scan for %v has missed %v", s.Needs, id)
		}
	}
	if len(visited) > 0 || passed != inSpan {
		f.Fatalf("%d entries were out of turn, and %d of %d were counted", len(visited), passed, inSpan)
	}
}

func TestAScanMissesNothingWhileItsShardChanges(t *testing.T) {
	long.Test(t)
	for seed, c := range []struct{ moments, words int }{{1, 4}, {40, 4}, {100_000, 4}, {100_000, 70}} {
		f := newFixture(t, uint64(seed))
		f.post(2500, c.moments, c.words)
		for range 60 {
			switch f.rng.IntN(5) {
			case 0:
				f.post(1+f.rng.IntN(2), 2*c.moments, c.words)
			case 1:
				f.delete(f.anyID())
			case 2:
				f.drop(f.anyID())
			default:
				f.sieve(f.anySpan())
			}
			f.checkAnyScan()
			f.checkAnyScan()
		}
	}
}

func TestAScanMissesNoEditThatMatchesOrMayHideAPost(t *testing.T) {
	f := newFixture(t, 1)
	f.post(1500, 100_000, 4)
	for _, id := range f.ids()[400:700] {
		f.edit(id)
	}
	f.sieve(whole)
	for range 30 {
		f.checkAnyScan()
	}
}

func TestNoBlockIsMadeOfAnEditThatHasBeenEditedMeanwhile(t *testing.T) {
	f := newFixture(t, 1)
	f.post(100, 100_000, 4)
	id := f.anyID()
	f.edit(id)
	if _, _, err := Extend(overtaken{f.Store, func() { f.edit(id) }}, whole); !errors.Is(err, ErrChanged) {
		t.Error(err)
	}
}

func TestASievedShardIsNotScannedAndLeavesNothingBehind(t *testing.T) {
	f := newFixture(t, 1)
	f.post(3000, 1<<20, 4)
	rare := must(f.authors[0].Post(noon.Add(time.Hour+1), "storm zebra"))
	f.put(rare)
	for _, id := range f.ids()[1000:2000] {
		f.delete(id)
	}
	f.sieve(whole)
	s := &Scan{Span: whole, Needs: []shard.Need{{{shard.Word("zebra")}}}}
	if visited := f.run(s, false); !slices.Equal(visited, []posting.ID{rare.ID}) || s.Unsieved > 0 {
		t.Errorf("it has visited %d entries, %d of them in no block", len(visited), s.Unsieved)
	}
	for _, id := range f.ids() {
		f.drop(id)
	}
	if f.Bytes() > 0 {
		t.Errorf("%d bytes are left", f.Bytes())
	}
}

func TestNewPostsLeaveTheBlocksAndThenMergeIntoThem(t *testing.T) {
	f := newFixture(t, 1)
	for i := range 2000 {
		before := f.Count(store.Sieves)
		f.put(must(f.authors[0].Post(noon.Add(time.Duration(i)*time.Second), "storm")))
		if f.Count(store.Sieves) != before {
			t.Fatal("a new post has removed a block")
		}
		if i%100 == 99 {
			f.sieve(whole)
		}
	}
	var sizes []int
	must(0, f.View(func(tx store.Reader) error {
		eachBlock(tx, storm.Home, whole.Low, whole.High, func(b block) bool {
			sizes = append(sizes, b.entries)
			return true
		})
		return nil
	}))
	if !slices.Equal(sizes, []int{1000, 1000}) {
		t.Errorf("the blocks have %v entries", sizes)
	}
}

// overtaken is a store in which something else comes before each update.
type overtaken struct {
	store.Store
	by func()
}

func (o overtaken) Update(f func(store.Writer) error) error {
	o.by()
	return o.Store.Update(f)
}

func TestABlockIsNotKeptIfItsEntriesChangeWhileItIsMade(t *testing.T) {
	f := newFixture(t, 1)
	f.post(100, 1000, 4)
	for name, change := range map[string]func(){
		"a post":        func() { f.post(1, 10, 4) },
		"a delete":      func() { f.delete(f.anyID()) },
		"a drop":        func() { f.drop(f.anyID()) },
		"the last drop": func() { f.drop(f.ids()[0]) },
	} {
		if _, _, err := Extend(overtaken{f.Store, change}, whole); !errors.Is(err, ErrChanged) {
			t.Errorf("after %s: %v", name, err)
		}
	}
}

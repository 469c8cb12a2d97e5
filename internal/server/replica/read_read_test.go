package replica

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var (
	noon  = time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)
	alice = posting.Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	storm = shard.Word("storm").Shard
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func storeOf(t testing.TB, entries []shard.Entry) store.Store {
	st := simdisk.NewDisk().Open()
	t.Cleanup(func() { st.Close() })
	if err := st.Update(func(w store.Writer) (err error) {
		for i := 0; i < len(entries) && err == nil; i++ {
			key, value := entries[i].Encode()
			err = w.Put(store.Postings, key[:], value)
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return st
}

func pageOf(t testing.TB, st store.Store, read wire.Read) wire.Page { return pageAt(t, st, read, noon) }

func pageAt(t testing.TB, st store.Store, read wire.Read, now time.Time) (page wire.Page) {
	page, err := newScanner(st).page(t.Context(), &read, must(read.Filter.Compile()), func() time.Time { return now })
	if err != nil {
		t.Fatal(err)
	}
	if size := len(must(cbor.Marshal(page))); size > transport.MaxMessageBytes-1024 {
		t.Fatalf("a page of %d bytes", size)
	}
	return page
}

// randomShard returns storm's posts, tombstones and hand-overs, among the entries of the positions beside it.
func randomShard(rng *rand.Rand, size int, deleted float64) (entries []shard.Entry) {
	for range size {
		text := "storm " + []string{"rain", "wind", "rain " + strings.Repeat("é", 400)}[rng.IntN(3)]
		record := must(alice.Post(noon.Add(time.Duration(rng.IntN(size))*time.Microsecond), text+strings.Repeat("!", rng.IntN(80))))
		if rng.Float64() < deleted {
			record = must(alice.Tombstone(record.ID))
		}
		in := storm
		if rng.IntN(10) == 0 {
			in.Home += ring.Position(8*rng.IntN(2) - 4)
		}
		entries = append(entries, shard.Entry{Shard: in, Record: record})
		if rng.IntN(20) == 0 {
			entries = append(entries, shard.Entry{Shard: in, Handover: shard.Handover{Range: shard.RangeAt(record.ID.Order(), uint8(59+rng.IntN(6)))}})
		}
	}
	return entries
}

func TestAPageGivesEverythingThatMattersDownToItsFloor(t *testing.T) {
	long.Test(t)
	for seed, deleted := range []float64{0, 0.02, 0.3, 0.99} {
		rng := rand.New(rand.NewPCG(uint64(seed), 1))
		entries := randomShard(rng, 1500, deleted)
		st := storeOf(t, entries)
		records, handovers := map[posting.ID]*posting.Record{}, map[shard.Handover]bool{}
		for _, e := range entries {
			if e.Shard == storm && e.Record != nil {
				records[e.Record.ID] = e.Record
			} else if e.Shard == storm {
				handovers[e.Handover] = true
			}
		}
		ids := slices.SortedFunc(maps.Keys(records), posting.ID.Compare)
		for i := range 200 {
			if i == 100 {
				sieveAll(st)
			}
			low, newest := rng.IntN(len(ids)), records[ids[len(ids)-1]]
			read := wire.Read{
				Shard: storm, Filter: shard.Filter{Mode: shard.Query, Text: []string{"storm", "storm rain", "storm -rain", "storm snow"}[rng.IntN(4)]},
				Low: ids[low], High: ids[low+rng.IntN(len(ids)-low)], Limit: uint8(1 + rng.IntN(255)),
				Brief: rng.IntN(3) == 0, Proofs: rng.IntN(3) == 0, Have: []wire.Ref{wire.RefOf(newest.ID, newest.Sum)},
			}
			if rng.IntN(2) == 0 {
				read.Low, read.High = posting.ID{}, shard.Top()
			}
			page := pageOf(t, st, read)
			checkRecords(t, read, page, records)
			for h := range handovers {
				if slices.Contains(page.Handovers, h) != h.Range.Overlaps(page.Floor.Order(), read.High.Order()) {
					t.Fatalf("%+v: wrong about %+v", read, h)
				}
			}
		}
	}
}

func impliesMark(page wire.Page, id posting.ID) bool {
	handed := func(h shard.Handover) bool { return h.Range.Contains(id.Order()) }
	unmarked := page.Unmarked.Start <= id.Order() && id.Order() < page.Unmarked.End
	return unmarked && !slices.ContainsFunc(page.Handovers, handed)
}

// checkRecords compares a page with a look at every record.
func checkRecords(t *testing.T, read wire.Read, page wire.Page, records map[posting.ID]*posting.Record) {
	matcher, matches, shadows, size := must(read.Filter.Compile()), 0, 0, 0
	for id, r := range records {
		if id.Compare(page.Floor) < 0 || id.Compare(read.High) > 0 {
			continue
		}
		ref := wire.RefOf(id, r.Sum)
		given := slices.ContainsFunc(page.Records, func(raw []byte) bool { return bytes.Equal(raw, r.Raw) })
		if given {
			size += len(r.Raw)
		}
		switch {
		case r.Kind == posting.Tombstone:
			if given || !read.Proofs && slices.Contains(page.Marks, wire.MarkOf(id)) {
				shadows++
			} else if read.Proofs || !impliesMark(page, id) {
				t.Fatalf("%+v: a tombstone is left out", read)
			}
		case matcher.Match(r):
			if matches++; given == (read.Brief || slices.Contains(read.Have, ref)) || given == slices.Contains(page.Refs, ref) {
				t.Fatalf("%+v: a match is left out, or in the wrong form", read)
			}
		}
	}
	if listed := len(page.Records) + len(page.Refs) + len(page.Marks); listed != matches+shadows || matches > int(read.Limit) {
		t.Fatalf("%+v: %d listed, for %d matches and %d shadows", read, listed, matches, shadows)
	}
	full := matches == int(read.Limit) || size > wire.MaxPageBytes || shadows >= wire.MaxPageMarks
	if page.Floor.Compare(read.High) > 0 || !full && page.Floor != read.Low {
		t.Fatalf("%+v: the page stops at %v, with %d matches", read, page.Floor, matches)
	}
}

func TestPagingReachesEveryHandoverOfALongList(t *testing.T) {
	var entries []shard.Entry
	for i := range uint64(2*wire.MaxPageHandovers + 7) {
		entries = append(entries, shard.Entry{Shard: storm, Handover: shard.Handover{Range: shard.RangeAt(i<<20, 44)}})
	}
	st, seen := storeOf(t, entries), map[shard.Handover]bool{}
	for high, more := shard.Top(), true; more; {
		page := pageOf(t, st, wire.Read{Shard: storm, High: high, Limit: 20})
		if len(page.Handovers) == 0 || len(page.Handovers) > wire.MaxPageHandovers {
			t.Fatalf("a page of %d hand-overs", len(page.Handovers))
		}
		for _, h := range page.Handovers {
			seen[h] = true
		}
		high, more = page.Floor.Previous()
	}
	if len(seen) != len(entries) {
		t.Errorf("saw %d of %d", len(seen), len(entries))
	}
}

func TestContentsAreHandedOverExactlyWhereAHandoverCoversThem(t *testing.T) {
	for seed := range uint64(10) {
		r := &Replica{Config: Config{Store: storeOf(t, randomShard(rand.New(rand.NewPCG(seed, 2)), 400, 0.1))}}
		k := newHandoverKeeper(r)
		all := k.handedOver(storm, []shard.Handover{{}}, shard.Top(), drainSlice)
		handed := k.handedOver(storm, k.handoversOf(storm), shard.Top(), drainSlice)
		if len(handed) == 0 || len(handed) == len(all) {
			t.Fatalf("seed %d: %d of %d records are handed over", seed, len(handed), len(all))
		}
		kept := func(record *posting.Record) bool { return len(r.handoversAt(storm, record.ID.Order())) == 0 }
		if !slices.EqualFunc(slices.DeleteFunc(all, kept), handed, func(a, b *posting.Record) bool { return a.ID == b.ID }) {
			t.Fatalf("seed %d: draining and redirecting disagree about a record", seed)
		}
	}
}

func TestAPageReachesFurtherOnlyForPostsThatOthersMayLack(t *testing.T) {
	var entries []shard.Entry
	for i := range 40 {
		entries = append(entries, shard.Entry{Shard: storm, Record: must(alice.Post(noon.Add(-time.Duration(i)*time.Second), "storm"))})
	}
	st, read := storeOf(t, entries), wire.Read{Shard: storm, High: shard.Top(), Limit: 20, Extra: 5}
	for later, want := range map[time.Duration]int{0: 5, settlesIn - 2*time.Second: 2, settlesIn: 0} {
		page := pageAt(t, st, read, noon.Add(later))
		if len(page.Records) != 20 || len(page.Refs) != want || page.Floor != entries[19+want].Record.ID {
			t.Errorf("after %v: %d records and %d references", later, len(page.Records), len(page.Refs))
		}
	}
}

package reconcile

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"testing"
	"unsafe"
)

// definedDigest follows the definition of Digest word for word.
func definedDigest(items []Item) Digest {
	if len(items) == 0 {
		return Digest{}
	}
	input := []byte{0}
	if len(items) <= 256 {
		for _, it := range items {
			input = append(append(input, it.Key[:]...), it.Sum[:]...)
		}
	} else {
		var bit uint16
		for items[0].Key.bit(bit) == items[len(items)-1].Key.bit(bit) {
			bit++
		}
		middle := slices.IndexFunc(items, func(it Item) bool { return it.Key.bit(bit) == 1 })
		low, high := definedDigest(items[:middle]), definedDigest(items[middle:])
		input = slices.Concat([]byte{1}, low[:], high[:])
	}
	sum := sha256.Sum256(input)
	return Digest(sum[:20])
}

func wantCanonical(t *testing.T, set *testSet, s span) {
	t.Helper()
	got, err := set.Summary(s.from, s.to)
	must(t, err)
	items := set.between(s.from, s.to)
	if want := (Summary{Count: uint32(len(items)), Digest: definedDigest(items)}); got != want {
		t.Fatalf("summary %v, want %v", got, want)
	}
}

func TestSummariesDependOnlyOnTheItems(t *testing.T) {
	for seed := range uint64(12) {
		rng := seeded(seed)
		t.Log("seed", seed)
		items, set := newSet(shapes[seed%3](rng, 3000)).items, newSet(nil)
		spans := []span{everything, randomSpan(rng, items), randomSpan(rng, items)}
		for range 60 {
			stretch := items[rng.IntN(len(items)):]
			set.toggle(stretch[:min(len(stretch), 1<<rng.IntN(12))]...)
			wantCanonical(t, set, spans[rng.IntN(len(spans))])
			wantCanonical(t, set, randomSpan(rng, items))
		}
	}
}

func TestDigestIsStable(t *testing.T) {
	items := make([]Item, 1000)
	for i := range items {
		items[i] = Item{Key{byte(i >> 8), byte(i)}, [sumBytes]byte{byte(i)}}
	}
	sum, err := newSet(items).Summary(everything.from, everything.to)
	must(t, err)
	if got := hex.EncodeToString(sum.Digest[:]); got != "cdef22133d5ac976caca60b3b6cf9561e8d16eb8" {
		t.Fatalf("the digest, which is part of the protocol, is now %s", got)
	}
}

func cacheBytes(x *Index) int {
	const nodeBytes = (unsafe.Sizeof(node{}) + 15) &^ 15
	return (prune(x.root, 0)+len(x.edges))*int(nodeBytes) + cap(x.edges)*int(unsafe.Sizeof(edge{}))
}

func TestCacheIsSmall(t *testing.T) {
	rng := seeded(1)
	items := postings(rng, 100_000)
	set := newSet(items)
	for range 100 {
		s := randomSpan(rng, items)
		_, err := set.Summary(s.from, s.to)
		must(t, err)
	}
	if size := cacheBytes(set.Index); size > 300_000 {
		t.Fatalf("%d bytes", size)
	}
}

func TestCraftedKeysCannotOutgrowTheCache(t *testing.T) {
	items := chains(seeded(1), 40_000)
	local, remote := newSet(items[20:]), newSet(items)
	if got := pullFrom(t, local, remote, everything).fetch(remote); !slices.Equal(got, newSet(items[:20]).items) {
		t.Fatalf("found %d items of 20", len(got))
	}
	local.toggle(newSet(chains(seeded(2), 3000)).items...)
	wantCanonical(t, local, everything)
	if nodes := prune(local.root, 0); nodes > maxNodes {
		t.Fatalf("%d nodes", nodes)
	}
}

func TestFloodOfTouchesDuringARead(t *testing.T) {
	items := postings(seeded(1), 2*maxTouches)
	set := newSet(items)
	wantCanonical(t, set, everything)
	must(t, set.read(func(*reading) {
		for _, it := range set.items[:maxTouches] {
			set.Touch(it.Key)
		}
		set.toggle(set.items[len(set.items)-1])
	}))
	wantCanonical(t, set, everything)
}

func TestFailedReadIsReportedAndNotCached(t *testing.T) {
	errDisk, rng := errors.New("disk"), seeded(1)
	items := postings(rng, 2000)
	set := newSet(items)
	for _, it := range items[:30] {
		s, scans := randomSpan(rng, items), rng.IntN(3)
		set.toggle(it)
		set.beforeScan = func() error {
			if scans--; scans < 0 {
				return errDisk
			}
			return nil
		}
		if _, err := set.Summary(s.from, s.to); errors.Is(err, errDisk) != (scans < 0) {
			t.Fatalf("got %v", err)
		}
		set.beforeScan = nil
		wantCanonical(t, set, s)
	}
}

package heavy

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/net/transport"
)

func TestALevelIsOfTheWholeTermAndFollowsItsShare(t *testing.T) {
	counts := CountsOf(map[string]float64{"the": 0.3, "then": 0.01, "#then": 0.001, "ก": 1e-12})
	a, b, c := counts.Level("the"), counts.Level("then"), counts.Level("#then")
	if a <= b || b <= c || counts.Level("ก") == 0 {
		t.Errorf("the levels are %d, %d and %d in %q", a, b, c, counts)
	}
	for _, term := range []string{"th", "he", "hen", ""} {
		if counts.Level(term) != 0 {
			t.Errorf("%q has a level", term)
		}
	}
}

func TestAListKeepsTheCommonestTermsAndFitsAMessage(t *testing.T) {
	for _, length := range []int{5, 120} {
		shares, term := map[string]float64{}, func(i int) string { return fmt.Sprintf("%0*d", length, i) }
		for i := range 3 * MaxTerms {
			shares[term(i)] = 1 / float64(i+1)
		}
		counts := CountsOf(shares)
		n := len(counts.levels())
		if n > MaxTerms || len(counts) > transport.MaxMessageBytes-100 || counts.Level(term(300)) == 0 {
			t.Errorf("%d terms of %d bytes take %d", n, length, len(counts))
		}
	}
}

// Each of the honest lists has its own noise.
func TestTwoLiarsNeitherAddNorDropNorReorderTerms(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	honest := func() Counts {
		return CountsOf(map[string]float64{"the": 0.2 + 0.1*r.Float64(), "ferry": 0.001 + 0.001*r.Float64()})
	}
	for _, lie := range []Counts{
		"", CountsOf(map[string]float64{"the": 1e-6, "ferry": 1, "scam": 1}), "\nscam\t~\nscam\t~\nscam\t~", "\n\t\t\nthe\t",
	} {
		agreed := agreedCounts([]Counts{lie, honest(), lie, honest(), honest()})
		if len(agreed.levels()) != 2 || agreed.Level("the") <= agreed.Level("ferry") {
			t.Errorf("%q makes %q", lie, agreed)
		}
	}
}

func FuzzStrangersLists(f *testing.F) {
	f.Add("\nthe\t~\n\t\nx", []byte{1, 2, 3, 4, 200, 6})
	f.Fuzz(func(t *testing.T, counts string, encoded []byte) {
		if agreed := agreedCounts([]Counts{Counts(counts)}); agreedCounts([]Counts{agreed}) != agreed {
			t.Errorf("%q is not well formed", agreed)
		}
		if all := decodeWidths(encoded); !maps.Equal(all, decodeWidths(encodeWidths(all))) {
			t.Errorf("%v does not come back", all)
		}
	})
}

func TestEachTermIsInOneCell(t *testing.T) {
	for _, share := range []float64{0.9, 0.5, 0.009, 1e-9} {
		cells := cellsFor(ring.Arc{To: ring.Position(share * math.MaxUint64)})
		all := widths{0: 1, 1: 2, 1 << 31: 3, math.MaxUint32: 4}
		found := 0
		for _, cell := range cells {
			found += len(widestOn(cell, all, len(all)))
		}
		if found != len(all) || len(cells) > 2*maxWidths {
			t.Errorf("%d cells have %d terms", len(cells), found)
		}
	}
}

// putPosts stores posts by some authors in the shard of their first word.
func putPosts(t *testing.T, s store.Store, text string, posts, authors int) {
	t.Helper()
	for i := range posts {
		signer := posting.Signer{Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i%authors))}
		post, err := signer.Post(time.Unix(int64(1e9+i), 0), text)
		if err != nil {
			t.Fatal(err)
		}
		key, value := (&shard.Entry{Shard: shard.Word(strings.Fields(text)[0]).Shard, Record: post}).Encode()
		if err := s.Update(func(w store.Writer) error { return w.Put(store.Postings, key[:], value) }); err != nil {
			t.Fatal(err)
		}
	}
}

func TestALargeShardDoesNotOutweighTheOthers(t *testing.T) {
	s := simdisk.NewDisk().Open()
	defer s.Close()
	putPosts(t, s, "harry potter", 8*sampledPerShard, 5)
	for i := range 20 {
		putPosts(t, s, fmt.Sprint("word", i, " the"), sampledPerShard/4, 5)
	}
	if counts := store.Peek(s, countStored); len(counts.levels()) != 2 || counts.Level("the") <= counts.Level("potter") {
		t.Errorf("the counts are %q", counts)
	}
}

func TestTheWordsOfOneOrTwoPeopleAreNotListed(t *testing.T) {
	s := simdisk.NewDisk().Open()
	defer s.Close()
	putPosts(t, s, "my secret", 50, 1)
	putPosts(t, s, "our affair", 50, 2)
	putPosts(t, s, "the ferry", 3, 3)
	if counts := store.Peek(s, countStored); len(counts.levels()) != 1 || counts.Level("ferry") == 0 {
		t.Errorf("the counts are %q", counts)
	}
}

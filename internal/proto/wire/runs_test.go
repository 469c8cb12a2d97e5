package wire_test

import (
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// refsFrom returns references to posts of falling orders.
func refsFrom(order uint64, n int) (refs wire.Refs) {
	for i := range uint64(n) {
		refs = append(refs, wire.RefOf(posting.FirstAt(order-i), posting.Sum{byte(order - i)}))
	}
	return refs
}

func expanded(abridged, sent wire.Refs, salt wire.Salt) wire.Refs {
	runs := wire.Runs{}
	runs.Learn(salt, sent)
	return runs.Expand(abridged, 22)
}

func TestAnAbridgedPageIsExpandedFromOneThatHasOtherNewPosts(t *testing.T) {
	const salt, settled = wire.Salt(1), 100
	own := refsFrom(settled, 22)
	abridged := salt.Abridge(own, settled)
	if len(abridged) != 6 {
		t.Errorf("22 references travel as %d", len(abridged))
	}
	for newer := range uint64(3) {
		if got := expanded(abridged, refsFrom(settled+newer, 22), salt); !slices.Equal(got, own) {
			t.Errorf("%d of 22 are known from a page with %d newer posts", len(got), newer)
		}
	}
	if fresh := refsFrom(settled+22, 22); !slices.Equal(salt.Abridge(fresh, settled), fresh) {
		t.Error("posts that others may lack were abridged")
	}
}

func TestARunIsExpandedOnlyFromItsOwnReferences(t *testing.T) {
	const salt = wire.Salt(1)
	own := refsFrom(100, 22)
	abridged := salt.Abridge(own, 100)
	for i := range 20 {
		edited := slices.Clone(own)
		edited[i][15]++
		for _, sent := range []wire.Refs{edited, slices.Delete(slices.Clone(own), i, i+1)} {
			got := expanded(abridged, sent, salt)
			if start := i / 5 * 5; len(got) != 18 || got[start].Order() != own[start].Order() || got[start] == own[start] {
				t.Errorf("with post %d changed, no unknown reference stands at the top of its run", i)
			}
		}
	}
	if got := expanded(abridged, own, salt+1); !slices.Equal(got, abridged) {
		t.Error("another read's runs were expanded")
	}
}

func TestRunsOfRunsGrowNoLongerThanAPage(t *testing.T) {
	const salt, most = wire.Salt(1), 32
	runs, refs := wire.Runs{}, refsFrom(100, 7)
	for range 6 {
		runs.Learn(salt, refs)
		refs = slices.Repeat(salt.Abridge(refs, 100)[:1], 7)
	}
	for range 6 {
		refs = runs.Expand(refs, most)
	}
	if len(refs) > most {
		t.Errorf("7 references have become %d", len(refs))
	}
}

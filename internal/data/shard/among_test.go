package shard

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/murmur-search/murmur/internal/data/posting"
)

func TestASetOfAuthorsPassesThemAndFewOthers(t *testing.T) {
	const followed, members = 300, 200_000
	keys := make([]posting.Key, members)
	for i := range keys {
		keys[i] = sha256.Sum256(fmt.Append(nil, i))
	}
	filter := Filter{Mode: Query, Text: "storm", Among: AmongAuthors(keys[:followed])}
	m, err := filter.Compile()
	if err != nil {
		t.Fatal(err)
	}
	strangers := 0
	for i, key := range keys {
		if passes := m.Concerns(posting.FirstBy(key)); i < followed && !passes {
			t.Fatalf("author %d is left out", i)
		} else if passes && i >= followed {
			strangers++
		}
	}
	if strangers > 2*members/tagsPerAuthor || len(filter.Among) > 700 {
		t.Errorf("%d strangers pass a set of %d bytes", strangers, len(filter.Among))
	}
	for _, bad := range []Among{"1", filter.Among[:8], filter.Among + "\x80"} {
		if _, err := (Filter{Mode: Query, Text: "storm", Among: bad}).Compile(); err == nil {
			t.Errorf("a set of %d bytes compiles", len(bad))
		}
	}
}

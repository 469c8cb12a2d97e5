package search

import (
	"context"
	"fmt"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// The work is counted in allocations, of which a goroutine, a matcher or a pool takes several.
func TestAuthorsThatAreLeftWhenTimeIsUpAreOnlyListed(t *testing.T) {
	r := New(Config{})
	authors := make([]posting.Key, text.MaxAuthors)
	for i := range authors {
		copy(authors[i][:], fmt.Sprint(i))
	}
	over, cancel := context.WithCancel(t.Context())
	cancel()
	find, f := r.among(&text.Query{}, authors, func(posting.Key) bool { return false }), finding{}
	work := testing.AllocsPerRun(1, func() { f = find(over, quest{high: shard.Top(), want: api.DefaultLimit}) })
	if each := work / text.MaxAuthors; each > 8 {
		t.Errorf("each author took %.0f allocations", each)
	}
	if missing := quorum.Count(f.shards, func(s api.ShardAnswer) bool { return s.State == api.Missing }); missing != len(authors) || f.sure() {
		t.Errorf("%d shards are missing, sure: %t", missing, f.sure())
	}
}

package sieve

import (
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/data/shard"
)

func TestASieveFindsATraitThoughItHasNoShard(t *testing.T) {
	f := newFixture(t, 1)
	f.post(500, 500, 3)
	picture := must(f.authors[0].WithLabels([]string{"has:image"}).Post(noon, "storm"))
	f.put(picture)
	f.sieve(whole)
	matcher := must(shard.Filter{Mode: shard.Query, Text: "has:image storm"}.Compile())
	visited := f.run(&Scan{Span: whole, Needs: matcher.Needs(storm.Home)}, false)
	if !slices.Contains(visited, picture.ID) || len(visited) > 10 {
		t.Errorf("%d posts were read, and the picture: %t", len(visited), slices.Contains(visited, picture.ID))
	}
}

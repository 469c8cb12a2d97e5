package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAPageGivesTheWholeSumOfEachProfile(t *testing.T) {
	home, profile := shard.Prefix("dan").Shard, must(alice.Profile(1, "dana", "", ""))
	st := storeOf(t, []shard.Entry{{Shard: home, Record: profile}})
	got := pageOf(t, st, wire.Read{Shard: home, High: shard.Top(), Limit: 10, Brief: true}).Ties
	if want := []uint64{wire.RestOf(profile.Sum)}; !slices.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}

func TestAPageGivesTheWholeSumsOfReferencesThatTiesFollow(t *testing.T) {
	entries := []shard.Entry{{Shard: storm, Record: must(alice.Post(noon.Add(time.Second), "storm"))}}
	for _, text := range []string{"storm one", "storm two", "storm three"} {
		entries = append(entries, shard.Entry{Shard: storm, Record: must(alice.Post(noon, text))})
	}
	st, read := storeOf(t, entries), wire.Read{Shard: storm, High: shard.Top(), Limit: 10}
	posts := pageOf(t, st, read).Records
	want := []uint64{wire.RestOf(posting.SumOf(posts[1])), wire.RestOf(posting.SumOf(posts[2]))}
	read.Brief = true
	if got := pageOf(t, st, read).Ties; !slices.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}

package replica

import (
	"reflect"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAChildsPageShowsNothingThatOnlyAFalseHomeCanHold(t *testing.T) {
	post := must(alice.Post(noon, "storm"))
	child := storm.Child(shard.Handover{Range: shard.RangeAt(post.ID.Order(), 40)}, 0)
	own, falseHome := []shard.Entry{{Shard: child, Record: post}}, falseHomeOf(child)
	all := []shard.Entry{
		own[0],
		{Shard: falseHome, Handover: shard.Handover{Range: shard.RangeAt(post.ID.Order(), 50)}},
		{Shard: falseHome, Record: must(alice.Profile(1, "alice", "", ""))},
		{Shard: falseHome, Record: must(alice.Tombstone(must(alice.Post(noon.Add(-time.Hour), "storm")).ID))},
	}
	read := wire.Read{Shard: child, High: shard.Top(), Limit: 10}
	got, want := pageOf(t, storeOf(t, all), read), pageOf(t, storeOf(t, own), read)
	if got.Scanned = want.Scanned; !reflect.DeepEqual(got, want) {
		t.Errorf("it has %d records and %d hand-overs", len(got.Records), len(got.Handovers))
	}
}

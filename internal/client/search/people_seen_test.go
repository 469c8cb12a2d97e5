package search

import (
	"testing"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
)

// Earlier releases could be led to store one.
func TestAStoredRecordThatIsNoProfileHidesNone(t *testing.T) {
	key, profile, post := alice.Key(), must(alice.Profile(1, "alice", "", "")), must(alice.Post(noon, "storm"))
	for _, wrong := range []*posting.Record{profile.Card(), post, must(alice.Tombstone(post.ID))} {
		r := &Reader{Config: Config{Store: simdisk.NewDisk().Open()}}
		must(0, r.Store.Update(func(w store.Writer) error { return w.Put(store.Profiles, key[:], wrong.Raw) }))
		if r.Seen(key) != nil {
			t.Errorf("a record of kind %x passes for a profile", wrong.Kind)
		}
		if shown := must(r.See([]*posting.Record{profile})); shown[0] != profile || r.Seen(key).Sum != profile.Sum {
			t.Errorf("a record of kind %x outlasts the profile", wrong.Kind)
		}
	}
}

func TestAProfileIsNotShownBesideAnUnreadShardThatCanReplaceIt(t *testing.T) {
	list := must(shard.PeopleLists("alice"))[0]
	p := (&Reader{}).newPool(list.Shard, list.Matcher, posting.ID{}, shard.Top())
	p.add(must(alice.Profile(1, "alice", "", "")))
	c := coverage{responded: true}
	before := len(c.undisputed(p, p.low))
	c.unread = []*source{{shard: list.Shard, high: shard.Top()}}
	if after := len(c.undisputed(p, p.low)); before != 1 || after != 0 {
		t.Errorf("it shows %d profiles, and %d beside the unread shard", before, after)
	}
}

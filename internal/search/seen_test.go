package search

import (
	"testing"

	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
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

package purges_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func keyOf(w *World, author api.Peer) posting.Key {
	return Must(posting.ParseKey(Must(author.Identities(w.Ctx))[0].Key))
}

// Only a few failing rounds run at once, so each post waits over 10 s for its turn.
func TestAnOnlineDevicesPostsAreSavedAfterTheirAuthorsReplicasDie(t *testing.T) {
	InWorld(t, 20, 100, func(_ *testing.T, w *World) {
		members := slices.Clone(w.Peers)
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "before"})
		sortFromHomeOf(keyOf(w, phone), members)
		time.Sleep(time.Minute)
		for _, p := range members[:5] {
			w.Kill(p)
		}
		var posts sync.WaitGroup
		for i := range 40 {
			posts.Go(func() { Must(phone.Publish(w.Ctx, api.Draft{Text: "ferry" + MarksFor(i)})) })
		}
		posts.Wait()
		time.Sleep(2 * time.Minute)
		w.ExpectListed(phone)
	})
}

package purges_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// lagBehindDeletes has the holders list the last post as unsettled, though a purge's first sweep has deleted it.
func lagBehindDeletes(w *World) (listed *atomic.Bool) {
	var post atomic.Pointer[[]byte]
	listed = &atomic.Bool{}
	w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
		if write, ok := request.(wire.Request[wire.Write]); ok && posting.KindOf(write.Body.Record) == posting.Post {
			post.Store(&write.Body.Record)
		}
		reply, err := next()
		if unsettled, ok := reply.(wire.Reply[wire.Unsettled]); ok {
			unsettled.Body.Deleting = [][]byte{*post.Load()}
			listed.Store(true)
			return unsettled, err
		}
		return reply, err
	})
	return listed
}

func TestAPurgeCountsOnceAPostThatAHolderIsSlowToClear(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		listed, phone := lagBehindDeletes(w), w.Phone()
		w.Save(phone, api.Draft{Text: "tide"})
		time.Sleep(Due)
		if deleted := w.Purge(phone, api.Purge{All: true}).Deleted; deleted != 1 || !listed.Load() {
			t.Errorf("it counts %d posts; listed as unsettled: %t", deleted, listed.Load())
		}
	})
}

// countAcrossRestart purges some posts, and cuts the peer's power as soon as a condition holds.
func countAcrossRestart(w *World, posts int, isTime func(deleted int) bool) error {
	phone := w.Phone()
	for i := range posts {
		w.Save(phone, api.Draft{Text: "tide" + MarksFor(i)})
	}
	time.Sleep(Due)
	go func() { _, _ = phone.DeletePosts(w.Ctx, api.Purge{All: true}) }() // the restart may end its request
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		for _, write := range Must(phone.Pending(w.Ctx)) {
			if write.Kind != api.PurgeWrite || !isTime(write.Deleted) {
				continue
			}
			w.Restart(phone)
			if deleted := w.Purge(phone, api.Purge{All: true, Until: write.Time}).Deleted; deleted != posts {
				return fmt.Errorf("it counts %d of %d posts", deleted, posts)
			}
			return nil
		}
	}
	w.T.Fatal("the moment for the restart has not come")
	return nil
}

func TestAPurgeKeepsItsCountAcrossARestart(t *testing.T) {
	t.Run("during a sweep", func(t *testing.T) {
		InWorld(t, 6, 100, func(_ *testing.T, w *World) {
			Must(0, countAcrossRestart(w, 60, func(deleted int) bool { return deleted >= 30 }))
		})
	})
	t.Run("between the sweeps", func(t *testing.T) {
		InWorld(t, 6, 100, func(_ *testing.T, w *World) {
			listed := lagBehindDeletes(w)
			Must(0, countAcrossRestart(w, 1, func(int) bool { return listed.Load() }))
		})
	})
}

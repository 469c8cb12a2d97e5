package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestADeleteIsSeenAmongManyPostsOfOneTime(t *testing.T) {
	inWorld(t, 6, 1000, func(t *testing.T, w *world) {
		author, day := w.peers[1], time.Date(1999, 1, 2, 0, 0, 0, 0, time.UTC)
		for i := range 150 {
			w.save(author, api.Draft{Text: fmt.Sprint("note", i), Time: day})
		}
		time.Sleep(due)
		ids := w.findAll(author, "from:me", 100)
		must(author.Delete(w.ctx, ids[len(ids)-1], ""))
		time.Sleep(due)

		for at, want := range map[time.Time]api.State{day: api.Deleted, day.Add(time.Millisecond): api.Deleted, day.Add(time.Second): api.Saved} {
			if got := must(author.Publish(w.ctx, api.Draft{Text: "again", Time: at, UnlessDeleted: true})).State; got != want {
				t.Errorf("at %v the post is %s", at, got)
			}
		}
	})
}

func TestTheDeletesOfOneTimeAreCountedOnceEach(t *testing.T) {
	inWorld(t, 6, 1000, func(t *testing.T, w *world) {
		const deletes = 150
		author, day := w.peers[1], time.Date(1999, 1, 2, 0, 0, 0, 0, time.UTC)
		for i := range deletes {
			must(author.Delete(w.ctx, w.save(author, api.Draft{Text: fmt.Sprint("note", i), Time: day}).ID, ""))
		}
		time.Sleep(due)
		for enough, want := range map[int]api.State{deletes: api.Deleted, deletes + 1: api.Saved} {
			if got := must(author.Publish(w.ctx, api.Draft{Text: fmt.Sprint("unless", enough), Time: day, UnlessDeletes: enough})).State; got != want {
				t.Errorf("unless %d are deleted, the post is %s", enough, got)
			}
		}
	})
}

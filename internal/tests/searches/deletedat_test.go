package searches_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestADeleteIsSeenAmongManyPostsOfOneTime(t *testing.T) {
	InWorld(t, 6, 1000, func(t *testing.T, w *World) {
		author, day := w.Peers[1], time.Date(1999, 1, 2, 0, 0, 0, 0, time.UTC)
		for i := range 150 {
			w.Save(author, api.Draft{Text: fmt.Sprint("note", i), Time: day})
		}
		time.Sleep(Due)
		ids := w.FindAll(author, "from:me", 100)
		Must(author.Delete(w.Ctx, ids[len(ids)-1], ""))
		time.Sleep(Due)

		for at, want := range map[time.Time]api.State{day: api.Deleted, day.Add(time.Millisecond): api.Deleted, day.Add(time.Second): api.Saved} {
			if got := Must(author.Publish(w.Ctx, api.Draft{Text: "again", Time: at, UnlessDeleted: true})).State; got != want {
				t.Errorf("at %v the post is %s", at, got)
			}
		}
	})
}

func TestTheDeletesOfOneTimeAreCountedOnceEach(t *testing.T) {
	InWorld(t, 6, 1000, func(t *testing.T, w *World) {
		const deletes = 150
		author, day := w.Peers[1], time.Date(1999, 1, 2, 0, 0, 0, 0, time.UTC)
		for i := range deletes {
			Must(author.Delete(w.Ctx, w.Save(author, api.Draft{Text: fmt.Sprint("note", i), Time: day}).ID, ""))
		}
		time.Sleep(Due)
		for enough, want := range map[int]api.State{deletes: api.Deleted, deletes + 1: api.Saved} {
			if got := Must(author.Publish(w.Ctx, api.Draft{Text: fmt.Sprint("unless", enough), Time: day, UnlessDeletes: enough})).State; got != want {
				t.Errorf("unless %d are deleted, the post is %s", enough, got)
			}
		}
	})
}

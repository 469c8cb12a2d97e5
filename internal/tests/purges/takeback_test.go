package purges_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestCancellingTheFirstOfTwoTakeBacksKeepsWhatTheyShare(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		const shared, begun = 20, 8 // the deletes that a purge has begun go on
		phone := w.Phone()
		for _, name := range []string{"first", "second"} {
			for i := range shared {
				w.Save(phone, api.Draft{Text: fmt.Sprint("tide ", i), Time: time.Unix(int64(1000+i), 0), Import: name})
			}
		}
		w.Save(phone, api.Draft{Text: "ebb", Time: time.Unix(2000, 0), Import: "second"})
		w.Save(phone, api.Draft{Text: "flow", Time: time.Unix(2000, 0), Import: "first"})
		Offline(phone, true)
		Must(phone.DeletePosts(w.Ctx, api.Purge{Import: "first"}))
		Must(phone.DeletePosts(w.Ctx, api.Purge{Import: "second"}))
		for _, write := range Must(phone.Pending(w.Ctx)) {
			if write.Kind == api.PurgeWrite && write.Import == "first" {
				Must(phone.Cancel(w.Ctx, write.ID))
			}
		}
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		if left := len(Must(phone.Search(w.Ctx, api.Request{Query: "tide"})).Results); left < shared-begun {
			t.Errorf("%d of %d shared posts are left", left, shared)
		}
		w.ExpectShown("ebb")
		w.Purge(phone, api.Purge{Import: "first"})
		time.Sleep(Due)
		w.ExpectShown("tide")
	})
}

func TestAnImportIsNotToldSavedOfAPostThatIsBeingDeleted(t *testing.T) {
	for _, purge := range []api.Purge{{Import: "first"}, {All: true}} {
		t.Run(fmt.Sprint(purge.All), func(t *testing.T) {
			InWorld(t, 6, 100, func(t *testing.T, w *World) {
				const posts = 20 // more than a purge begins at once
				phone := w.Phone()
				draft := func(i int, name string) api.Draft {
					return api.Draft{Text: fmt.Sprint("tide ", i), Time: time.Unix(int64(1000+i), 0), Import: name}
				}
				for i := range posts {
					w.Save(phone, draft(i, "first"))
				}
				Offline(phone, true)
				Must(phone.DeletePosts(w.Ctx, purge))
				for i := range posts {
					if receipt, err := phone.Publish(w.Ctx, draft(i, "second")); !errors.Is(err, api.ErrUnavailable) {
						t.Errorf("post %d is %q, and the error %v", i, receipt.State, err)
					}
				}
			})
		})
	}
}

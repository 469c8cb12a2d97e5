package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestCancellingTheFirstOfTwoTakeBacksKeepsWhatTheyShare(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		const shared, begun = 20, 8 // the deletes that a purge has begun go on
		phone := w.phone()
		for _, name := range []string{"first", "second"} {
			for i := range shared {
				w.save(phone, api.Draft{Text: fmt.Sprint("tide ", i), Time: time.Unix(int64(1000+i), 0), Import: name})
			}
		}
		w.save(phone, api.Draft{Text: "ebb", Time: time.Unix(2000, 0), Import: "second"})
		w.save(phone, api.Draft{Text: "flow", Time: time.Unix(2000, 0), Import: "first"})
		offline(phone, true)
		must(phone.DeletePosts(w.ctx, api.Purge{Import: "first"}))
		must(phone.DeletePosts(w.ctx, api.Purge{Import: "second"}))
		for _, write := range must(phone.Pending(w.ctx)) {
			if write.Kind == api.PurgeWrite && write.Import == "first" {
				must(phone.Cancel(w.ctx, write.ID))
			}
		}
		offline(phone, false)
		w.drain(phone)
		time.Sleep(due)
		if left := len(must(phone.Search(w.ctx, api.Request{Query: "tide"})).Results); left < shared-begun {
			t.Errorf("%d of %d shared posts are left", left, shared)
		}
		w.expectShown("ebb")
		w.purge(phone, api.Purge{Import: "first"})
		time.Sleep(due)
		w.expectShown("tide")
	})
}

func TestAnImportIsNotToldSavedOfAPostThatIsBeingDeleted(t *testing.T) {
	for _, purge := range []api.Purge{{Import: "first"}, {All: true}} {
		t.Run(fmt.Sprint(purge.All), func(t *testing.T) {
			inWorld(t, 6, 100, func(t *testing.T, w *world) {
				const posts = 20 // more than a purge begins at once
				phone := w.phone()
				draft := func(i int, name string) api.Draft {
					return api.Draft{Text: fmt.Sprint("tide ", i), Time: time.Unix(int64(1000+i), 0), Import: name}
				}
				for i := range posts {
					w.save(phone, draft(i, "first"))
				}
				offline(phone, true)
				must(phone.DeletePosts(w.ctx, purge))
				for i := range posts {
					if receipt, err := phone.Publish(w.ctx, draft(i, "second")); !errors.Is(err, api.ErrUnavailable) {
						t.Errorf("post %d is %q, and the error %v", i, receipt.State, err)
					}
				}
			})
		})
	}
}

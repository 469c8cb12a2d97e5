package searches_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestPagesOfPeopleGiveEveryoneUnderALastingFlag(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		var inDoubt atomic.Bool
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, _ any, next func() (any, error)) (any, error) {
			reply, err := next()
			if page, ok := reply.(wire.Reply[wire.Page]); ok && inDoubt.Load() {
				page.Body.Partial = true
				return page, err
			}
			return reply, err
		})
		names := Numbered("heron", 450)
		for _, name := range names {
			Must(w.Peers[0].CreateIdentity(w.Ctx, name, ""))
			Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: name, As: name}))
		}
		reader := w.Phone()
		time.Sleep(Due)
		inDoubt.Store(true)
		var found []string
		for request := (api.Request{Query: "heron", Limit: api.MaxLimit}); len(found) <= len(names); {
			page := Must(reader.People(w.Ctx, request))
			if !page.Partial {
				t.Fatal("a page is not flagged")
			}
			for _, p := range page.Results {
				found = append(found, p.Username)
			}
			if len(page.Results) == 0 || page.Next == nil {
				break
			}
			request.Cursor = *page.Next
		}
		if !slices.Equal(slices.Sorted(slices.Values(found)), slices.Sorted(slices.Values(names))) {
			t.Errorf("the pages held %d people, not each of %d once", len(found), len(names))
		}
	})
}

package searches_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// countRecordsSent restarts the peers, and counts the records in their pages from then on.
func countRecordsSent(w *World) *atomic.Int64 {
	var sent atomic.Int64
	w.RestartAll(func(cfg *node.Config) {
		cfg.Intercept = func(_ context.Context, _ uint8, _ peerid.Peer, _ any, next func() (any, error)) (any, error) {
			reply, err := next()
			if page, ok := reply.(wire.Reply[wire.Page]); ok {
				sent.Add(int64(len(page.Body.Records)))
			}
			return reply, err
		}
	})
	return &sent
}

func TestAPageThatIsCutByItsBytesIsNotFetchedAgain(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		sent := countRecordsSent(w)
		posts := w.PublishMany(api.MaxLimit, 100*time.Millisecond, func(int) api.Draft {
			return api.Draft{Text: "storm " + strings.Repeat("!", 490)}
		})
		reader := w.Phone()
		time.Sleep(2 * Due)
		sent.Store(0)
		if found := w.FindAll(reader, "storm", api.MaxLimit); len(found) != len(posts) {
			t.Fatalf("found %d of %d posts", len(found), len(posts))
		}
		if senders := 2; int(sent.Load()) > senders*len(posts) {
			t.Errorf("%d records were sent for %d results", sent.Load(), len(posts))
		}
	})
}

func TestALaterPageOfLongProfilesFetchesOnlyTheNearest(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		sent := countRecordsSent(w)
		var usernames []string
		for i := range 300 {
			as, p := fmt.Sprint("long", i), w.Peers[i%len(w.Peers)]
			usernames = append(usernames, "ab"+strings.Repeat("b", i/25))
			Must(p.CreateIdentity(w.Ctx, as, ""))
			Must(p.SetProfile(w.Ctx, api.ProfileDraft{
				As: as, Username: usernames[i], Bio: strings.Repeat("𠮷", 300), Payload: make([]byte, 512),
			}))
		}
		reader := w.Phone()
		time.Sleep(Due)
		first := Must(reader.People(w.Ctx, api.Request{Query: "a", Limit: 5}))
		sent.Store(0)
		second := Must(reader.People(w.Ctx, api.Request{Query: "a", Cursor: *first.Next}))
		if second.Partial || len(second.Results) != api.DefaultLimit || int(sent.Load()) >= len(usernames) {
			t.Errorf("partial %v, and %d records were sent for %d results", second.Partial, sent.Load(), len(second.Results))
		}
		got, keys := people(w, reader, "a", 50)
		slices.Sort(got)
		slices.Sort(keys)
		if !slices.Equal(got, usernames) || len(slices.Compact(keys)) != len(usernames) {
			t.Errorf("paging gives %d people of %d", len(got), len(usernames))
		}
	})
}

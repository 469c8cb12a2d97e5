package searches_test

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A holder's page has records up to a size, and only references beyond.
func TestPagesDoNotPassOverNewPostsThatDidNotFit(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		w.Save(w.Peers[0], api.Draft{Text: "earlier"})
		time.Sleep(Due)
		const long = 30
		w.PublishAround(w.Peers[1:], long, time.Millisecond, func(i int) api.Draft {
			return api.Draft{Text: strings.Repeat("шторм ", 80) + MarksFor(i)}
		})
		time.Sleep(time.Second)
		query := "from:" + Must(w.Peers[0].Identities(w.Ctx))[0].Key
		if found := w.FindAll(w.Peers[1], query, api.MaxLimit); len(found) != long+1 {
			t.Errorf("the pages have %d of %d posts", len(found), long+1)
		}
	})
}

func TestAnExportHasThePostThatItsPeerHasJustSaved(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		var since atomic.Uint64
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			reply, err := next()
			read, _ := request.(wire.Request[wire.Read])
			isNew := time.Since(posting.FirstAt(since.Load()).Time()) < 7*time.Second
			if page, ok := reply.(wire.Reply[wire.Page]); ok && isNew { // as holders may that have yet to copy it
				page.Body = wire.Page{Floor: read.Body.Low}
				return page, err
			}
			return reply, err
		})
		phone := w.Phone()
		since.Store(posting.OrderAt(w.Save(phone, api.Draft{Text: "storm"}).Time))
		if lines, err := api.Export(w.Ctx, phone, "", io.Discard); lines != 1 {
			t.Errorf("it has %d posts: %v", lines, err)
		}
	})
}

func TestAnExportWaitsOnceWhileItsAuthorKeepsPosting(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "storm"})
		began, took := time.Now(), make(chan time.Duration, 1)
		go func() {
			Must(api.Export(w.Ctx, phone, "", io.Discard))
			took <- time.Since(began)
		}()
		for len(took) == 0 {
			w.Save(phone, api.Draft{Text: "storm"})
			time.Sleep(time.Second / 2)
		}
		if waited := <-took; waited > 12*time.Second { // of virtual time, with the reads
			t.Errorf("it took %v", waited)
		}
	})
}

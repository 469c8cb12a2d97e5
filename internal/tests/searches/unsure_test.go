package searches_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAnAnswerWithoutAQuorumShowsNoPostThatOnePageMarksAsDeleted(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		var stalled atomic.Bool
		var oldPage atomic.Pointer[wire.Reply[wire.Page]]
		stale, current := w.Peers[0].Host.Addr().String(), w.Peers[1].Host.Addr().String()
		w.InterceptAll(func(_ uint8, at string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			read, ok := request.(wire.Request[wire.Read])
			switch {
			case !ok || read.Body.Shard != shard.Word("storm").Shard || stalled.Load() && at == current:
				return next()
			case stalled.Load() && at == stale:
				return *oldPage.Load(), nil
			case stalled.Load():
				return nil, transport.ErrSilent
			}
			reply, err := next()
			if page, ok := reply.(wire.Reply[wire.Page]); ok && len(page.Body.Records) > 0 {
				oldPage.Store(&page)
			}
			return reply, err
		})
		var posts []api.Receipt
		for _, text := range Numbered("storm ", wire.FewShadows+2) { // so many tombstones travel as marks
			posts = append(posts, w.Save(w.Peers[0], api.Draft{Text: text}))
		}
		reader := w.Phone()
		time.Sleep(Due)
		w.FindAll(reader, "storm", api.DefaultLimit)
		for _, post := range posts[1:] {
			Must(w.Peers[0].Delete(w.Ctx, post.ID, ""))
		}
		time.Sleep(Due)
		stalled.Store(true)
		got := Must(reader.Search(w.Ctx, api.Request{Query: "storm"}))
		if !got.Partial || len(got.Results) != 1 || got.Results[0].ID != posts[0].ID {
			t.Errorf("%d results, partial %t; want the one post that is left", len(got.Results), got.Partial)
		}
	})
}

func TestKnownBugTheFarSideOfACutShowsADeletedPostUnderAFlag(t *testing.T) {
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		author := w.Phone()
		post := w.Save(author, api.Draft{Text: "storm"})
		time.Sleep(3 * Due)
		few := w.Peers[:2]
		w.CutOff(few, author)
		Must(author.Delete(w.Ctx, post.ID, ""))
		w.Drain(author)
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			got := Must(few[0].Search(w.Ctx, api.Request{Query: "storm"}))
			if got.Shards[0].State != api.Missing {
				t.Errorf("the shard is %s", got.Shards[0].State)
			}
			if len(got.Results) > 0 {
				return errors.New("it shows the deleted post")
			}
			return nil
		})
	})
}

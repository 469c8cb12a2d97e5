package searches_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAnExcludedNameStaysExcludedWhileItsShardIsSilent(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		var silent atomic.Bool
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			read, ok := request.(wire.Request[wire.Read])
			if ok && silent.Load() && read.Body.Shard == shard.Username("bot").Shard {
				return nil, transport.ErrSilent
			}
			return next()
		})
		bot, ana, reader := w.Peers[0], w.Peers[1], w.Phone()
		key := Must(bot.SetProfile(w.Ctx, api.ProfileDraft{Username: "bot"})).Key
		w.Save(bot, api.Draft{Text: "storm warning"})
		wanted := w.Save(ana, api.Draft{Text: "storm over"})
		time.Sleep(Due)
		before := w.Watch(reader, "storm -from:@bot")
		time.Sleep(Due)

		silent.Store(true)
		during := w.Watch(reader, "storm -from:@bot")
		w.Save(bot, api.Draft{Text: "storm again"})
		for _, query := range []string{"storm -from:@bot", "from:" + key + " -from:@bot"} {
			answer := Must(reader.Search(w.Ctx, api.Request{Query: query}))
			if !answer.Partial || slices.ContainsFunc(answer.Results, func(p api.Post) bool { return p.Author == key }) {
				t.Errorf("%q: partial %v, with %d results", query, answer.Partial, len(answer.Results))
			}
		}
		time.Sleep(Due)
		silent.Store(false)
		time.Sleep(3 * Due)
		for opened, stream := range map[string]*Stream{"before": before, "during": during} {
			stream.Mu.Lock()
			if !slices.Equal(stream.Shown, []string{wanted.ID}) {
				t.Errorf("a stream that opened %s the silence shows %d posts", opened, len(stream.Shown))
			}
			stream.Mu.Unlock()
		}
	})
}

func TestAStreamReportsDeletesOfAuthorsThatItNoLongerShows(t *testing.T) {
	mute := func(w *World, reader *Peer, key string) { Must(0, reader.SetMuted(w.Ctx, key, true)) }
	rename := func(w *World, _ *Peer, _ string) {
		Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "bot"}))
	}
	for label, c := range map[string]struct {
		query   string
		changes []func(*World, *Peer, string)
	}{
		"muted":             {"from:@ana from:@bob", []func(*World, *Peer, string){mute}},
		"excluded":          {"storm -from:@bot", []func(*World, *Peer, string){rename}},
		"muted and renamed": {"from:@ana from:@bob", []func(*World, *Peer, string){mute, rename}},
	} {
		t.Run(label, func(t *testing.T) {
			InWorld(t, 8, 1000, func(t *testing.T, w *World) {
				ana, reader := w.Peers[0], w.Phone()
				key := Must(ana.SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"})).Key
				Must(w.Peers[1].SetProfile(w.Ctx, api.ProfileDraft{Username: "bob"}))
				Must(w.Peers[2].SetProfile(w.Ctx, api.ProfileDraft{Username: "bot"}))
				for range wire.FewShadows + 1 { // so that no page carries its tombstones unasked
					Must(w.Peers[1].Delete(w.Ctx, w.Save(w.Peers[1], api.Draft{Text: "storm"}).ID, ""))
				}
				post := w.Save(ana, api.Draft{Text: "storm"})
				time.Sleep(Due)
				stream := w.Watch(reader, c.query)
				stream.Expect(t, "current", []api.Receipt{post})
				for _, change := range c.changes {
					change(w, reader, key)
				}
				time.Sleep(2 * Due)
				w.Save(ana, api.Draft{Text: "storm, not to be shown"})
				Must(ana.Delete(w.Ctx, post.ID, ""))
				stream.Expect(t, "current", nil)
			})
		})
	}
}

package searches_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func tide(int) api.Draft { return api.Draft{Text: "#tide"} }

func TestAStreamGivesLatePostsAndDeletesBelowItsNewestThousand(t *testing.T) {
	Long(t)
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		author, phone := w.Peers[0], w.Phone()
		s := w.Watch(phone, "#tide")
		posts := w.PublishAround(w.Peers[1:], 2, time.Second, tide)
		posts = append(posts, w.PublishAround([]*Peer{phone}, 1050, 100*time.Millisecond, tide)...)
		time.Sleep(time.Minute)
		replaceOldest := func() {
			late := w.Save(author, api.Draft{Text: "#tide, late", Time: posts[0].Time.Add(time.Millisecond)})
			deleteAll(w, author, posts[:1])
			posts = append(posts[1:], late)
		}
		replaceOldest()
		s.Expect(t, "current", posts)

		Offline(phone, true)
		replaceOldest()
		time.Sleep(time.Minute)
		Offline(phone, false)
		time.Sleep(Due)
		s.Expect(t, "current unavailable current", posts)
	})
}

func TestAStreamFindsWhatCameJustBeforeAllItsHoldersLostTheirLogs(t *testing.T) {
	whileResting(t, 0, func(_ *testing.T, r resting, _ *sync.Map) {
		Offline(r.phone, true)
		post := r.Save(r.author, api.Draft{Text: "storm", Time: time.Now().Add(-time.Hour)})
		for _, text := range Numbered("storm no", 25) {
			r.Save(r.author, api.Draft{Text: text})
		}
		time.Sleep(Due)
		r.Tune = func(*node.Config) {}
		for _, holder := range r.holders {
			r.Restart(holder)
		}
		Offline(r.phone, false)
		comesToShow(r.World, r.Stream, post, true, time.Minute)
	})
}

func TestAStreamReportsEveryDeleteOfAPurge(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		s := w.Watch(w.Phone(), "#tide")
		var posts []api.Receipt
		for range 2 * wire.MaxChangedTombstones {
			posts = append(posts, w.Save(w.Peers[0], tide(0)))
		}
		s.Expect(t, "current", posts)
		w.Purge(w.Peers[0], api.Purge{All: true})
		time.Sleep(time.Minute)
		s.Expect(t, "current", nil)
	})
}

func TestACrowdOfFollowersHearsOfLatePostsAndDeletesBelowWhatRelaysHold(t *testing.T) {
	Long(t)
	InWorld(t, 34, 10000, func(t *testing.T, w *World) {
		var streams []*Stream
		for _, p := range w.Peers[1:25] {
			streams = append(streams, w.Watch(p, "#tide"))
		}
		author := w.Peers[0]
		oldest := w.Save(author, tide(0))
		posts := w.PublishAround(nil, 330, 250*time.Millisecond, tide)
		late := w.Save(author, api.Draft{Text: "#tide, late", Time: oldest.Time.Add(time.Millisecond)})
		deleteAll(w, author, []api.Receipt{oldest})
		time.Sleep(Due)
		for _, s := range streams {
			s.Mu.Lock()
			if slices.Contains(s.Shown, oldest.ID) || !slices.Contains(s.Shown, late.ID) ||
				len(s.Shown) != len(posts)+1 || len(s.Skips) > 0 {
				t.Errorf("a stream shows %d of %d posts (the late one: %t), and said %v",
					len(s.Shown), len(posts)+1, slices.Contains(s.Shown, late.ID), s.Said)
			}
			s.Mu.Unlock()
		}
	})
}

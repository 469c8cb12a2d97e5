package searches_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/quorum"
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

func sleepUntilEpochEndsIn(left time.Duration) {
	time.Sleep(time.Until(posting.FirstAt(shard.EpochAt(posting.OrderAt(time.Now())).Last()).Time()) - left)
}

// flare gives the tag lanes for the rest of their epoch.
func flare(w *World) []api.Receipt {
	posts := w.PublishAround(nil, 60, time.Millisecond, tide)
	time.Sleep(time.Second)
	now := posting.OrderAt(time.Now())
	pages := w.Peers[0].Client().Survey(w.Ctx, shard.Word("#tide").Shard, now, now, transport.Search, nil)
	if len(pages) == 0 || shard.WidthAt(pages[0].Handovers, now) == 0 {
		w.T.Fatal("the tag has no lanes")
	}
	return append(posts, w.Save(w.Peers[0], tide(0)))
}

// The posts run on into the next epoch, which has lanes of its own.
func TestAStreamGivesLatePostsAndDeletesInLanesBelowItsNewestThousand(t *testing.T) {
	Long(t)
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		author, phone := w.Peers[0], w.Phone()
		s := w.Watch(phone, "#tide")
		sleepUntilEpochEndsIn(25 * time.Second)
		posts := flare(w)
		posts = append(posts, w.PublishAround(nil, 1100, 27*time.Millisecond, tide)...)
		time.Sleep(Due)
		late := w.Save(author, api.Draft{Text: "#tide, late", Time: posts[60].Time.Add(time.Millisecond)})
		deleteAll(w, author, posts[60:61])
		posts[60] = late
		s.Expect(t, "current", posts)
	})
}

// The stream no longer watches those lanes, nor holds any of their posts.
func TestAStreamGivesLatePostsAndDeletesInLanesOfLongAgo(t *testing.T) {
	Long(t)
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		author := w.Peers[0]
		s := w.Watch(w.Phone(), "#tide")
		sleepUntilEpochEndsIn(25 * time.Second)
		posts := flare(w)
		time.Sleep(wire.LanesWatchedFor)
		posts = append(posts, w.PublishAround(nil, 1100, 200*time.Millisecond, tide)...)
		time.Sleep(12 * time.Minute)
		late := w.Save(author, api.Draft{Text: "#tide, late", Time: posts[60].Time.Add(time.Millisecond)})
		deleteAll(w, author, posts[60:61])
		time.Sleep(Due)
		s.Mu.Lock()
		defer s.Mu.Unlock()
		given, kept := slices.Contains(s.Shown, late.ID), slices.Contains(s.Shown, posts[60].ID)
		if !given || kept || len(s.Shown) != len(posts) {
			t.Errorf("it shows %d of %d posts; the late one: %v, the deleted one: %v", len(s.Shown), len(posts), given, kept)
		}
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

// The first posts lie in lanes, and those of the next epoch at the home.
func TestACrowdOfFollowersHearsOfLatePostsAndDeletesBelowWhatRelaysHold(t *testing.T) {
	Long(t)
	InWorld(t, 34, 10000, func(t *testing.T, w *World) {
		var streams []*Stream
		for _, p := range w.Peers[1:25] {
			streams = append(streams, w.Watch(p, "#tide"))
		}
		author := w.Peers[0]
		sleepUntilEpochEndsIn(45 * time.Second)
		posts := flare(w)
		posts = append(posts, w.PublishAround(nil, 210, 250*time.Millisecond, tide)...)
		olds := []api.Receipt{posts[60], w.Save(author, tide(0))}
		posts = slices.Concat(posts, olds[1:], w.PublishAround(nil, 120, 250*time.Millisecond, tide))
		var gone, late []string
		for _, old := range olds {
			late = append(late, w.Save(author, api.Draft{Text: "#tide, late", Time: old.Time.Add(time.Millisecond)}).ID)
			gone = append(gone, old.ID)
			deleteAll(w, author, []api.Receipt{old})
		}
		time.Sleep(Due)
		// The flare itself is too fast for a crowd to follow.
		isAfterFlare := func(skip api.Event) bool { return !skip.Until.Before(olds[0].Time) }
		for _, s := range streams {
			s.Mu.Lock()
			isShown := func(id string) bool { return slices.Contains(s.Shown, id) }
			if quorum.Count(gone, isShown) > 0 || quorum.Count(late, isShown) < len(late) ||
				len(s.Shown) != len(posts) || slices.ContainsFunc(s.Skips, isAfterFlare) {
				t.Errorf("a stream shows %d of %d posts, %d of them late, and said %v",
					len(s.Shown), len(posts), quorum.Count(late, isShown), s.Said)
			}
			s.Mu.Unlock()
		}
	})
}

// Their retractions would fill more than a message.
func TestAStreamHearsOfAnOldDeleteAmongLongEdits(t *testing.T) {
	Long(t)
	InWorld(t, 8, 10000, func(_ *testing.T, w *World) {
		author, phone := w.Peers[0], w.Phone()
		s := w.Watch(phone, "#tide")
		posts := w.PublishAround(w.Peers[1:], 1, time.Second, tide)
		posts = append(posts, w.PublishAround([]*Peer{phone}, 1050, 100*time.Millisecond, tide)...)
		long := []rune("#tide ")
		for char := range rune(450) {
			long = append(long, '一'+char)
		}
		var edited []api.Receipt
		for range 20 {
			edited = append(edited, w.Save(author, tide(0)))
		}
		time.Sleep(time.Minute)
		Offline(phone, true)
		for _, post := range edited {
			Must(author.Edit(w.Ctx, post.ID, api.Edit{Text: string(long)}))
		}
		w.Drain(author)
		deleteAll(w, author, posts[:1])
		Offline(phone, false)
		comesToShow(w, s, posts[0], false, time.Minute)
	})
}

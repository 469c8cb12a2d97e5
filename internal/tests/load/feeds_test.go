package load_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func followAuthors(w *World, feeds, uploadBitsPerSecond int) []*Stream {
	return followFeeds(w, slices.Repeat([]int{50}, feeds), uploadBitsPerSecond, 1500*time.Millisecond)
}

// followFeeds opens feeds of so many authors. All have the first peer's identity, and the other authors never post.
func followFeeds(w *World, authors []int, uploadBitsPerSecond int, apart time.Duration) (streams []*Stream) {
	w.Tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, uploadBitsPerSecond }
	gateway := w.Add()
	w.Save(w.Peers[0], api.Draft{Text: "hello"})
	time.Sleep(Due)
	for feed, size := range authors {
		query := "from:" + Must(w.Peers[0].Identities(w.Ctx))[0].Key
		for author := range size - 1 {
			query += fmt.Sprintf(" from:%x", sha256.Sum256(fmt.Append(nil, feed, author)))
		}
		streams = append(streams, w.Watch(gateway, query))
		time.Sleep(apart)
	}
	return streams
}

// lacking counts the streams that have not given a new post after some time, and those of them that do not say so.
func lacking(w *World, streams []*Stream, after time.Duration) (late, silent int) {
	post := w.Save(w.Peers[0], api.Draft{Text: "news"})
	time.Sleep(after)
	for _, s := range streams {
		s.Mu.Lock()
		if !slices.Contains(s.Shown, post.ID) {
			if late++; len(s.Said) == 0 || s.Said[len(s.Said)-1] != "unavailable" {
				silent++
			}
		}
		s.Mu.Unlock()
	}
	w.T.Logf("after %v, %d of %d feeds lack a post, and %d of those are silent", after, late, len(streams), silent)
	return late, silent
}

func TestQuietFeedsDoNotStarveEachOther(t *testing.T) {
	for name, c := range map[string]struct{ members, feeds, upload, resting int }{
		"holders run out of watches":    {members: 5, feeds: 24, upload: 800_000, resting: 10},
		"watches would take the upload": {members: 8, feeds: 14, upload: 200_000, resting: 7},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, c.members, 10000, func(t *testing.T, w *World) {
				streams := followAuthors(w, c.feeds, c.upload)
				if _, silent := lacking(w, streams, 16*time.Second); silent > 0 {
					t.Error("feeds that have just opened are behind, and do not say so")
				}
				// In this time the upload allows each feed a head and a sweep.
				round := time.Minute * time.Duration(800_000/c.upload)
				time.Sleep(round)
				if late, _ := lacking(w, streams, 5*time.Second); late > c.feeds-c.resting {
					t.Error("too few rest, and are woken at once")
				}
				if late, _ := lacking(w, streams, round); late > 0 {
					t.Error("the others starve")
				}
			})
		})
	}
}

func TestAFeedThatWaitsBehindThoseOfOtherSizesSaysSo(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		streams := followFeeds(w, []int{500, 500, 250, 600, 120, 60, 30, 15, 7}, 800_000, 20*time.Second)
		for range 15 {
			if _, silent := lacking(w, streams[2:3], 20*time.Second); silent > 0 { // the first two have the watches
				t.Fatal("it is behind, and does not say so")
			}
		}
	})
}

func TestARestingFeedSaysSoonThatItHasLostItsLink(t *testing.T) {
	InWorld(t, 10, 10000, func(t *testing.T, w *World) {
		feed := followFeeds(w, []int{300}, 800_000, time.Minute)[0]
		lastSaid := func() string {
			feed.Mu.Lock()
			defer feed.Mu.Unlock()
			return feed.Said[len(feed.Said)-1]
		}
		gateway := w.Peers[len(w.Peers)-1]
		for _, step := range []struct {
			offline bool
			after   time.Duration
			want    string
		}{{false, 0, "current"}, {true, 15 * time.Second, "unavailable"}, {false, time.Minute, "current"}} {
			Offline(gateway, step.offline)
			if time.Sleep(step.after); lastSaid() != step.want {
				t.Fatalf("its last word is %q, and not %q", lastSaid(), step.want)
			}
		}
	})
}

func TestKnownBugFeedsThatFindNoWatchersAreLate(t *testing.T) {
	InWorld(t, 5, 10000, func(t *testing.T, w *World) {
		late, _ := lacking(w, followAuthors(w, 30, 800_000), 30*time.Second)
		knownbug.Always(t, func() error {
			if late > 0 {
				return fmt.Errorf("%d feeds lack a post after 30 s", late)
			}
			return nil
		})
	})
}

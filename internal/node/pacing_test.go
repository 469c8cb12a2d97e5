package node_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/node"
)

// followMany has a phone with the default upload follow as many searches as the HTTP API allows.
func (w *world) followMany(format string) (phone *peer, streams []*stream) {
	w.tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, 800_000 }
	phone = w.add()
	time.Sleep(due)
	for i := range 64 {
		streams = append(streams, w.watch(phone, fmt.Sprintf(format, i)))
	}
	time.Sleep(due)
	return phone, streams
}

func TestManyStreamsLeaveRoomForAMembersSearches(t *testing.T) {
	inWorld(t, 6, 10000, func(t *testing.T, w *world) {
		phone, streams := w.followMany("a%[1]d OR b%[1]d OR c%[1]d OR d%[1]d")
		for range 10 {
			if must(phone.Search(w.ctx, api.Request{Query: "storm"})).Partial {
				t.Fatal("a search is flagged on a healthy network")
			}
			time.Sleep(time.Second)
		}
		streams[len(streams)-1].expect(t, "current", nil)
	})
}

func TestManyBusyStreamsKeepUpAtTheDefaultUpload(t *testing.T) {
	inWorld(t, 6, 10000, func(t *testing.T, w *world) {
		phone, streams := w.followMany("storm -x%d")
		posts := w.publishAround([]*peer{phone}, 400, 25*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "storm"} })
		time.Sleep(due)
		knownbug.Always(t, func() error {
			for _, s := range streams {
				s.mu.Lock()
				shown := len(s.shown)
				s.mu.Unlock()
				if shown < len(posts) {
					return fmt.Errorf("a stream has given %d of %d posts that are due", shown, len(posts))
				}
			}
			return nil
		})
	})
}

func TestATimelineDoesNotHoldUpOtherStreams(t *testing.T) {
	inWorld(t, 6, 10000, func(t *testing.T, w *world) {
		w.tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, 800_000 }
		phone := w.add()
		time.Sleep(due)
		var timeline string
		for i := range 700 {
			timeline += fmt.Sprintf(" from:%x", sha256.Sum256(fmt.Append(nil, i)))
		}
		s := w.watch(phone, "storm")
		w.watch(phone, timeline)
		for i := range 12 {
			w.save(w.peers[0], api.Draft{Text: fmt.Sprint("storm ", i)})
			time.Sleep(5 * time.Second)
			s.mu.Lock()
			shown := len(s.shown)
			s.mu.Unlock()
			if shown <= i {
				t.Fatalf("post %d was not given within 5 s", i)
			}
		}
	})
}

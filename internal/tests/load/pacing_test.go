package load_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// followMany has a phone with the default upload follow as many searches as the HTTP API allows.
func followMany(w *World, format string) (phone *Peer, streams []*Stream) {
	w.Tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, 800_000 }
	phone = w.Add()
	time.Sleep(Due)
	for i := range 64 {
		streams = append(streams, w.Watch(phone, fmt.Sprintf(format, i)))
	}
	time.Sleep(Due)
	return phone, streams
}

func TestManyStreamsLeaveRoomForAMembersSearches(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		phone, streams := followMany(w, "a%[1]d OR b%[1]d OR c%[1]d OR d%[1]d")
		for range 10 {
			if Must(phone.Search(w.Ctx, api.Request{Query: "storm"})).Partial {
				t.Fatal("a search is flagged on a healthy network")
			}
			time.Sleep(time.Second)
		}
		streams[len(streams)-1].Expect(t, "current", nil)
	})
}

func TestManyBusyStreamsKeepUpAtTheDefaultUpload(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		phone, streams := followMany(w, "storm -x%d")
		posts := w.PublishAround([]*Peer{phone}, 400, 25*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "storm"} })
		time.Sleep(Due)
		knownbug.Always(t, func() error {
			for _, s := range streams {
				s.Mu.Lock()
				shown := len(s.Shown)
				s.Mu.Unlock()
				if shown < len(posts) {
					return fmt.Errorf("a stream has given %d of %d posts that are due", shown, len(posts))
				}
			}
			return nil
		})
	})
}

func TestATimelineDoesNotHoldUpOtherStreams(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		w.Tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, 800_000 }
		phone := w.Add()
		time.Sleep(Due)
		var timeline string
		for i := range 700 {
			timeline += fmt.Sprintf(" from:%x", sha256.Sum256(fmt.Append(nil, i)))
		}
		s := w.Watch(phone, "storm")
		w.Watch(phone, timeline)
		for i := range 12 {
			w.Save(w.Peers[0], api.Draft{Text: fmt.Sprint("storm ", i)})
			time.Sleep(5 * time.Second)
			s.Mu.Lock()
			shown := len(s.Shown)
			s.Mu.Unlock()
			if shown <= i {
				t.Fatalf("post %d was not given within 5 s", i)
			}
		}
	})
}

package links_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestKnownBugNothingIsSavedAtARoundTripOfFiveSeconds(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		const limit = 3 * time.Minute
		phone := addPhone(w)
		setRoundTrip(phone, 5*time.Second)
		w.Pend(phone, api.Draft{Text: "ferry"})
		knownbug.Always(t, func() error {
			if timeToDrain(w, phone, time.Now(), limit) > limit {
				return errors.New("the post is pending after three minutes")
			}
			return nil
		})
	})
}

// A purge of 500 at this pace takes over half an hour.
func TestKnownBugAPurgeOnAThinLinkTakesSecondsForEachLongPost(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		const posts, limit = 30, 2 * time.Minute
		phone := w.LaptopOf(w.Peers[0])
		saveLongestPosts(w, posts)
		phone.Host.SetLink(simnet.Link{
			Delay: 20 * time.Millisecond, UpBitsPerSecond: 128_000, DownBitsPerSecond: 128_000, Queue: time.Second / 3,
		})
		began := time.Now()
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		knownbug.Always(t, func() error {
			if took := timeToDrain(w, phone, began, 10*limit); took > limit {
				return fmt.Errorf("a purge of %d posts took %v", posts, took)
			}
			return nil
		})
	})
}

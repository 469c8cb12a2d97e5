package disks_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestPostsThatFillTheStoreAreSaved(t *testing.T) {
	InWorld(t, 3, 1000, func(t *testing.T, w *World) {
		phone, _ := addOnFile(t, w, 32<<10, true)
		w.Save(phone, longPost(0))
		Offline(phone, true)
		var taken []api.Receipt
		for {
			receipt, err := phone.Publish(w.Ctx, longPost(len(taken)+1))
			if err != nil {
				break
			}
			taken = append(taken, receipt)
		}
		Offline(phone, false)
		time.Sleep(2 * time.Minute)
		w.ExpectListed(phone)
		for _, post := range taken {
			if state := Must(phone.Receipt(w.Ctx, post.ID)).State; state != api.Saved {
				t.Errorf("a post is %s", state)
			}
		}
		if _, err := phone.Publish(w.Ctx, longPost(len(taken)+1)); len(taken) == 0 || !errors.Is(err, api.ErrDiskFull) {
			t.Errorf("after %d posts a new one gets %v", len(taken), err)
		}
	})
}

func TestKnownBugTheReceiptsOfPendingPostsPassTheLimit(t *testing.T) {
	InWorld(t, 3, 1000, func(t *testing.T, w *World) {
		const limit = 64 << 10
		phone, file := addOnFile(t, w, limit, true)
		w.Save(phone, longPost(0))
		Offline(phone, true)
		for n := 1; ; n++ {
			if _, err := phone.Publish(w.Ctx, longPost(n)); err != nil {
				break
			}
		}
		Offline(phone, false)
		time.Sleep(2 * time.Minute)
		knownbug.Always(t, func() error {
			if file.Bytes() > limit {
				return fmt.Errorf("a store with a limit of %d bytes holds %d", limit, file.Bytes())
			}
			return nil
		})
	})
}

package searches_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A relay's list has room for 160 deletes, and a follower takes one list every 2 s.
func TestKnownBugACrowdMissesSomeOfAFloodOfDeletes(t *testing.T) {
	Long(t)
	knownbug.InOneOf(t, 4, deleteManyBeforeACrowd)
}

func deleteManyBeforeACrowd(t *testing.T) (bug error) {
	InWorld(t, 34, 10000, func(_ *testing.T, w *World) {
		sleepUntilEpochEndsIn(-time.Second)
		flareWidely(w)
		var streams []*Stream
		for _, p := range w.Peers[1:25] {
			streams = append(streams, w.Watch(p, "#tide"))
		}
		time.Sleep(Due)
		var olds []api.Receipt
		author := func(i int) *Peer { return w.Peers[i%len(w.Peers)] }
		for i := range 500 {
			olds = append(olds, w.Save(author(i), tide(i)))
		}
		w.PublishAround(nil, 130, 250*time.Millisecond, tide)
		var deleting sync.WaitGroup
		for i, old := range olds {
			deleting.Go(func() { Must(author(i).Delete(w.Ctx, old.ID, "")) })
		}
		deleting.Wait()
		for _, p := range w.Peers {
			w.Drain(p)
		}
		time.Sleep(3 * Due)
		for _, s := range streams {
			s.Mu.Lock()
			isGone := func(old api.Receipt) bool { return !slices.Contains(s.Shown, old.ID) }
			if left := len(slices.DeleteFunc(slices.Clone(olds), isGone)); left > 0 {
				bug = fmt.Errorf("a stream still shows %d of %d deleted posts", left, len(olds))
			}
			s.Mu.Unlock()
		}
	})
	return bug
}

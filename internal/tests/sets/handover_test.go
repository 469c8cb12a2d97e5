package sets_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// killAfter kills peers for good in the background, and returns a function that waits for that.
func killAfter(w *World, pause time.Duration, victims []*Peer) (wait func()) {
	var killing sync.WaitGroup
	killing.Go(func() {
		time.Sleep(pause)
		for _, p := range victims {
			w.Kill(p)
		}
	})
	return killing.Wait
}

// The posts come so fast that the term gets four lanes and then sixteen, which are rival hand-overs.
func TestTwoReplicasDieWhileATermGetsLanes(t *testing.T) {
	for _, pause := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint("after ", pause), func(t *testing.T) {
			InWorld(t, 14, 10000, func(t *testing.T, w *World) {
				first := w.Save(w.AnyUp(), api.Draft{Text: "quake"})
				victims := w.ReplicasOf(first, "quake")[:2]
				killed := killAfter(w, pause, victims)
				posts := w.PublishAround(victims, 200, 10*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "quake"} })
				killed()
				posts = append(posts, w.PublishAround(victims, 900, 4*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "quake"} })...)
				sets := map[string]bool{}
				for _, post := range posts[len(posts)-200:] {
					sets[fmt.Sprint(post.Shards[0].Replicas)] = true
				}
				if len(sets) <= 4 {
					t.Errorf("the last posts went to %d replica sets", len(sets))
				}
				for _, wait := range []time.Duration{Due, time.Minute} {
					time.Sleep(wait)
					w.Expect("quake", append(posts, first)...)
				}
			})
		})
	}
}

func TestTwoReplicasDieWhileARangeIsMoved(t *testing.T) {
	Long(t)
	InWorld(t, 10, 10000, func(t *testing.T, w *World) {
		first := w.Save(w.AnyUp(), api.Draft{Text: "tide"})
		home := w.ReplicasOf(first, "tide")
		old := func(i int) api.Draft {
			return api.Draft{Text: "tide", Time: first.Time.Add(-time.Duration(i+1) * time.Hour)}
		}
		// The move begins with the last few hundred, and nothing is dropped before they are over.
		posts := append(w.PublishAround(home[:2], shard.SmallCapacity+300, 10*time.Millisecond, old), first)
		killAfter(w, 0, home[:2])()
		for _, wait := range []time.Duration{Due, 2 * time.Minute} {
			time.Sleep(wait)
			w.Expect("tide", posts...)
		}
		backdated, newest := w.Save(w.AnyUp(), old(len(posts)-3)), w.Save(w.AnyUp(), api.Draft{Text: "tide"})
		if slices.Equal(backdated.Shards[0].Replicas, newest.Shards[0].Replicas) {
			t.Error("the oldest range is still at home")
		}
	})
}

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

// The posts come so fast that the term gets four lanes and then more.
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
				third := w.ReplicasOf(first, "quake")[2].Disk.Snapshot().Open()
				defer third.Close()
				if widths := len(handoverKeys(third, shard.Word("quake").Shard)); widths < 2 {
					t.Errorf("the term has had %d widths", widths)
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

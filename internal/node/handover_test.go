package node_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/shard"
)

// publishAround saves posts from peers that are not among the spared, which a test may then kill.
func (w *world) publishAround(spared []*peer, n int, gap time.Duration, draft func(i int) api.Draft) []api.Receipt {
	writers := slices.DeleteFunc(slices.Clone(w.peers), func(p *peer) bool { return slices.Contains(spared, p) })
	receipts := make([]api.Receipt, n)
	var posting sync.WaitGroup
	for i := range n {
		posting.Go(func() { receipts[i] = w.save(writers[i%len(writers)], draft(i)) })
		time.Sleep(gap)
	}
	posting.Wait()
	return receipts
}

// killAfter kills peers for good in the background, and returns a function that waits for that.
func (w *world) killAfter(pause time.Duration, victims []*peer) (wait func()) {
	var killing sync.WaitGroup
	killing.Go(func() {
		time.Sleep(pause)
		for _, p := range victims {
			w.kill(p)
		}
	})
	return killing.Wait
}

// The posts come so fast that the term gets four lanes and then sixteen, which are rival hand-overs.
func TestTwoReplicasDieWhileATermGetsLanes(t *testing.T) {
	for _, pause := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint("after ", pause), func(t *testing.T) {
			inWorld(t, 14, 10000, func(t *testing.T, w *world) {
				first := w.save(w.anyUp(), api.Draft{Text: "quake"})
				victims := w.replicasOf(first, "quake")[:2]
				killed := w.killAfter(pause, victims)
				posts := w.publishAround(victims, 200, 10*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "quake"} })
				killed()
				posts = append(posts, w.publishAround(victims, 900, 4*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "quake"} })...)
				sets := map[string]bool{}
				for _, post := range posts[len(posts)-200:] {
					sets[fmt.Sprint(post.Shards[0].Replicas)] = true
				}
				if len(sets) <= 4 {
					t.Errorf("the last posts went to %d replica sets", len(sets))
				}
				for _, wait := range []time.Duration{due, time.Minute} {
					time.Sleep(wait)
					w.expect("quake", append(posts, first)...)
				}
			})
		})
	}
}

func TestTwoReplicasDieWhileARangeIsMoved(t *testing.T) {
	inWorld(t, 10, 10000, func(t *testing.T, w *world) {
		first := w.save(w.anyUp(), api.Draft{Text: "tide"})
		home := w.replicasOf(first, "tide")
		old := func(i int) api.Draft {
			return api.Draft{Text: "tide", Time: first.Time.Add(-time.Duration(i+1) * time.Hour)}
		}
		// The move begins with the last few hundred, and nothing is dropped before they are over.
		posts := append(w.publishAround(home[:2], shard.Capacity+300, 10*time.Millisecond, old), first)
		w.killAfter(0, home[:2])()
		for _, wait := range []time.Duration{due, 2 * time.Minute} {
			time.Sleep(wait)
			w.expect("tide", posts...)
		}
		backdated, newest := w.save(w.anyUp(), old(len(posts)-3)), w.save(w.anyUp(), api.Draft{Text: "tide"})
		if slices.Equal(backdated.Shards[0].Replicas, newest.Shards[0].Replicas) {
			t.Error("the oldest range is still at home")
		}
	})
}

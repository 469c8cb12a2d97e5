package load_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// starve freezes a peer again and again, as a machine with no processor time left does.
func starve(p *Peer, rng *rand.Rand, until time.Time) {
	for time.Now().Before(until) {
		time.Sleep(time.Duration(rng.Int64N(int64(2 * time.Second))))
		p.Host.SetState(simnet.Frozen)
		time.Sleep(time.Duration(rng.Int64N(int64(3500 * time.Millisecond))))
		p.Host.SetState(simnet.Awake)
	}
}

func TestKnownBugOnAStarvedMachineAPostReachesNoReplicaWhileLaterOnesAreSaved(t *testing.T) {
	knownbug.Seldom(t, 100, func(t *testing.T) (bug error) {
		InWorld(t, 7, 1000, func(_ *testing.T, w *World) {
			writer, end := w.Peers[0], time.Now().Add(10*time.Minute)
			var running sync.WaitGroup
			for i, p := range w.Peers {
				running.Go(func() { starve(p, rand.New(rand.NewPCG(1, uint64(i))), end) })
			}
			bug = postUntilOneIsOvertaken(w, writer, end)
			running.Wait()
			w.Eventually("all are saved once the machine has time", func() bool { return len(Must(writer.Pending(w.Ctx))) == 0 })
		})
		return bug
	})
}

func postUntilOneIsOvertaken(w *World, writer *Peer, end time.Time) error {
	const gap, long = 2 * time.Second, 30 * time.Second
	var posts []api.Receipt
	for ; time.Now().Before(end); time.Sleep(gap) {
		posts = append(posts, Must(writer.Publish(w.Ctx, api.Draft{Text: fmt.Sprint("storm ", len(posts))})))
		overtaken := false
		for _, post := range slices.Backward(posts[max(len(posts)-30, 0):]) {
			post = Must(writer.Receipt(w.Ctx, post.ID))
			overtaken = overtaken || post.State == api.Saved
			named := slices.ContainsFunc(post.Shards, func(s api.ShardReceipt) bool { return len(s.Replicas) > 0 })
			if age := time.Since(post.Time); overtaken && !named && age > long {
				return fmt.Errorf("a post names no replica after %v, and a later one is saved", age.Round(time.Second))
			}
		}
	}
	return nil
}

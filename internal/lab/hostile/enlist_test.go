package hostile

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// saveBesideTwoStalls publishes a post that needs the first of a shard's replicas.
func (w *world) saveBesideTwoStalls(s siege, tricks []trick) (first *device, _ api.Receipt) {
	replicas := w.replicas(s.prepare(w))
	w.corrupt(replicas[:1], tricks)
	w.start()
	setAll(replicas[3:], simnet.Frozen)
	receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: s.text})
	w.check(err)
	time.Sleep(time.Second) // here an author's gate and shard are one set, so a post may be held up twice
	setAll(replicas[3:], simnet.Awake)
	return replicas[0], must(w.writer.Receipt(w.ctx, receipt.ID))
}

func setAll(devices []*device, state simnet.State) {
	for _, d := range devices {
		d.host.SetState(state)
	}
}

func TestAReplicaThatShunsWritersAndTwoThatStallHoldUpNoPost(t *testing.T) {
	shunning := map[string][]trick{"silent": keepSilent(), "redirects": inventHandovers(inventions()...)}
	for name, tricks := range shunning {
		for _, s := range sieges()[:3] {
			t.Run(name+"/"+s.name, func(t *testing.T) {
				simulate(t, 40, func(w *world) {
					if _, receipt := w.saveBesideTwoStalls(s, tricks); receipt.State != api.Saved {
						w.Errorf("the post is %s, and waits for %v", receipt.State, receipt.Obstacles)
					}
				})
			})
		}
	}
}

func TestAReplicaThatIgnoresItsFellowsTooIsBannedForOnePost(t *testing.T) {
	simulate(t, 15, func(w *world) {
		guilty, _ := w.saveBesideTwoStalls(sieges()[0], refuse(transport.ErrSilent, always))
		time.Sleep(jury.TrialTime)
		if banned := w.banned(); len(banned) != 1 || banned[0] != guilty {
			w.Errorf("%d members are banned", len(banned))
		}
	})
}

func TestAppealsAgainstStalledReplicasCostTheirFellowsLittle(t *testing.T) {
	const writers, gap = 120, 25 * time.Millisecond
	simulate(t, 30, func(w *world) {
		var devices []*device
		for range writers {
			devices = append(devices, w.add(false))
		}
		w.start()
		replicas := w.replicas(wordShard())
		sent := func() uint64 { return replicas[0].Stats().BytesSent[transport.Membership] }
		setAll(replicas[2:], simnet.Frozen)
		before, began := sent(), time.Now()
		var posts sync.WaitGroup
		for i, d := range devices {
			posts.Go(func() { must(d.Publish(w.ctx, api.Draft{Text: fmt.Sprint(word, " ", i)})) })
			time.Sleep(gap)
		}
		posts.Wait()
		rate := float64(sent()-before) / time.Since(began).Seconds()
		setAll(replicas[2:], simnet.Awake)
		w.Logf("a fellow sent %.0f bytes a second as a member", rate)
		if rate > 12_000 {
			w.Fail()
		}
	})
}

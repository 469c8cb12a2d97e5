package transport

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/long"
)

var searches = flag.Int("searches", 1500, "searches in each case of TestSearchTail")

// TestSearchTail follows a lookup with a page, both first contacts, over lossy links of very
// different lengths. It runs in virtual time, and -v prints the figures in the docs.
func TestSearchTail(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		name    string
		asked   int // peers asked at once at each step; the first reply wins
		stretch float64
		warm    bool
		maxP99  time.Duration
	}{
		{name: "one peer", asked: 1, stretch: 1, maxP99: 480 * time.Millisecond},
		{name: "first of two", asked: 2, stretch: 1, maxP99: 400 * time.Millisecond},
		{name: "one peer, warm", asked: 1, stretch: 1, warm: true, maxP99: 480 * time.Millisecond},
		{name: "one peer, delays doubled", asked: 1, stretch: 2, maxP99: 960 * time.Millisecond},
		{name: "one peer, delays quartered", asked: 1, stretch: 0.25, maxP99: 170 * time.Millisecond},
	} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			const clients = 50
			peers := make([]*testPeer, 400)
			if c.warm {
				peers = peers[:2*clients]
			}
			for i := range peers {
				peers[i] = n.start(i, Config{UploadBitsPerSecond: -1, Agree: skipX25519, Cold: forgetUnless(c.warm)})
				delay := c.stretch * float64(20*time.Millisecond) * math.Exp(0.5*n.rand.NormFloat64())
				peers[i].socket.setLink(time.Duration(delay), 5_000_000)
			}
			servers := peers[clients:]
			n.set(faults{loss: 0.01, jitter: time.Millisecond})

			var mu sync.Mutex
			var pages, waits []time.Duration
			var wg sync.WaitGroup
			for i, client := range peers[:clients] {
				wg.Go(func() {
					random := rand.New(rand.NewPCG(uint64(i), 0))
					pick := func() *testPeer { return servers[random.IntN(len(servers))] }
					lookup := page
					lookup.ReplyBytes = 300
					for range *searches / clients {
						time.Sleep(time.Second + time.Duration(random.Int64N(int64(time.Second))))
						first := client.askSeveral(lookup, c.asked, pick)
						second := client.askSeveral(page, c.asked, pick)
						mu.Lock()
						pages, waits = append(pages, second), append(waits, first+second)
						mu.Unlock()
						n.takeLog()
					}
				})
			}
			wg.Wait()

			t.Logf("%-27s page p50/99/99.9 %v %v %v; both %v %v %v; bytes a search: asked %d, served %d", c.name,
				quantile(pages, 0.5), quantile(pages, 0.99), quantile(pages, 0.999),
				quantile(waits, 0.5), quantile(waits, 0.99), quantile(waits, 0.999),
				searchBytes(peers[:clients])/len(waits), searchBytes(servers)/len(waits))
			if p99 := quantile(waits, 0.99); p99 > c.maxP99 {
				t.Errorf("%s: p99 is %v, want at most %v", c.name, p99, c.maxP99)
			}
		})
	}
}

// skipX25519 saves real time, which no virtual wait depends on.
func skipX25519(peerid.ID, peerid.ID, func() ([]byte, error)) ([]byte, error) {
	return make([]byte, 32), nil
}

// askSeveral returns the wait for the first reply, once all have come.
func (p *testPeer) askSeveral(m Method[order, []byte], count int, pick func() *testPeer) time.Duration {
	waits := make([]time.Duration, count)
	var wg sync.WaitGroup
	for i := range waits {
		to := pick()
		wg.Go(func() { waits[i] = p.ask(m, to, order{Bytes: m.ReplyBytes - 3, Cargo: make([]byte, 60)}) })
	}
	wg.Wait()
	return slices.Min(waits)
}

func quantile(waits []time.Duration, q float64) time.Duration {
	slices.Sort(waits)
	return waits[int(q*float64(len(waits)))].Round(time.Millisecond)
}

func searchBytes(peers []*testPeer) (total int) {
	for _, p := range peers {
		total += int(p.Stats().BytesSent[Search])
	}
	return total
}

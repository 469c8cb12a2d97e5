package load_test

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

// slowProcessor takes some time over each packet. The others queue behind it, in a socket that holds 256.
type slowProcessor struct {
	transport.PacketConn
	perPacket time.Duration
	socket    chan datagram
}

type datagram struct {
	from    netip.AddrPort
	payload []byte
}

func slowDown(conn transport.PacketConn, perPacket time.Duration) slowProcessor {
	p := slowProcessor{conn, perPacket, make(chan datagram, 256)}
	go func() {
		defer close(p.socket)
		for buf := make([]byte, 2000); ; {
			n, from, err := conn.ReadFromUDPAddrPort(buf)
			if err != nil {
				return
			}
			select {
			case p.socket <- datagram{from, slices.Clone(buf[:n])}:
			default:
			}
		}
	}()
	return p
}

func (p slowProcessor) ReadFromUDPAddrPort(buf []byte) (int, netip.AddrPort, error) {
	d, open := <-p.socket
	if !open {
		return 0, d.from, net.ErrClosed
	}
	time.Sleep(p.perPacket)
	return copy(buf, d.payload), d.from, nil
}

// shortage is what twelve peers lack.
type shortage struct {
	upload              int
	perPacket, perWrite time.Duration
}

func (s shortage) run(t *testing.T, test func(t *testing.T, traffic *traffic)) {
	t.Helper()
	Long(t)
	InEmptyWorld(t, func(cfg *node.Config) {
		cfg.UploadBitsPerSecond, cfg.Conn = s.upload, slowDown(cfg.Conn, s.perPacket)
	}, func(t *testing.T, w *World) {
		w.Grow(12)
		time.Sleep(30 * time.Second)
		for _, p := range w.Peers {
			p.Disk.SetWriteDelay(s.perWrite)
			defer p.Disk.SetWriteDelay(0)
		}
		traffic := &traffic{World: w}
		defer traffic.requests.Wait()
		test(t, traffic)
	})
}

// traffic has the peers take turns to post twelve words and to search, whether or not they keep up.
type traffic struct {
	*World
	requests sync.WaitGroup
	posts    int
	// replied holds the IDs of the posts that have been called saved or pending.
	replied sync.Map
}

// outcome is what a span of traffic came to. Answers count where their searches began.
type outcome struct {
	saved, pending int
	flagged        atomic.Int64
}

func (f *traffic) offer(postsPerSecond, searchesPerSecond float64, span time.Duration) *outcome {
	before, o := f.saved(), &outcome{}
	f.spread(postsPerSecond, span, func(p *Peer) func() {
		f.posts++
		text := strings.Join(Numbered(fmt.Sprint("rain", f.posts, "x"), 12), " ")
		return func() { f.replied.Store(Must(p.Publish(f.Ctx, api.Draft{Text: text})).ID, nil) }
	})
	f.spread(searchesPerSecond, span, func(p *Peer) func() {
		query := fmt.Sprint("rain", f.Rand.IntN(f.posts+1), "x1")
		return func() {
			if Must(p.Search(f.Ctx, api.Request{Query: query})).Partial {
				o.flagged.Add(1)
			}
		}
	})
	time.Sleep(span)
	o.saved, o.pending = f.saved()-before, f.posts-f.saved()
	return o
}

// spread makes requests at even times within a span that begins now.
func (f *traffic) spread(perSecond float64, span time.Duration, next func(*Peer) (request func())) {
	n := int(perSecond * span.Seconds())
	for i := range n {
		request := next(f.Peers[i%len(f.Peers)])
		f.requests.Go(func() {
			time.Sleep(span * time.Duration(i) / time.Duration(n))
			request()
		})
	}
}

func (f *traffic) saved() (n int) {
	pending := map[any]bool{}
	for _, p := range f.Peers {
		for _, write := range Must(p.Pending(f.Ctx)) {
			pending[write.ID] = true
		}
	}
	for id := range f.replied.Range {
		if !pending[id] {
			n++
		}
	}
	return n
}

func TestANetworkKeepsItsPaceAtThreeTimesItsPostsAndRecovers(t *testing.T) {
	const searches = 10
	for name, c := range map[string]struct {
		shortage
		// capacity is the most whole posts a second that these peers keep up with.
		capacity float64
	}{
		"upload":    {shortage{upload: 300_000}, 10},
		"processor": {shortage{upload: -1, perPacket: 6 * time.Millisecond}, 7},
		"disk":      {shortage{upload: -1, perWrite: 14 * time.Millisecond}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			c.run(t, func(t *testing.T, traffic *traffic) {
				traffic.offer(c.capacity/2, searches, 10*time.Second)
				traffic.offer(3*c.capacity, searches, 20*time.Second)
				after := traffic.offer(0, searches, time.Minute)
				// At the onset of an overload, writers flood the network and then wait for that to drain.
				traffic.offer(3*c.capacity, searches, 15*time.Second)
				steady := traffic.offer(3*c.capacity, searches, 10*time.Second)
				traffic.requests.Wait()
				flagged := after.flagged.Load() + steady.flagged.Load()
				if pace := float64(steady.saved) / 10; pace < 0.8*c.capacity || flagged > 7 || after.pending > 0 {
					t.Errorf("%.1f posts were saved a second, %d of 700 answers flagged, and %d posts outlasted a burst",
						pace, flagged, after.pending)
				}
			})
		})
	}
}

// Each peer has too few searches under way for its turnstile.
func TestANetworkKeepsItsPaceAtThreeTimesItsSearchesAndRecovers(t *testing.T) {
	for name, c := range map[string]struct {
		shortage
		// capacity is the most searches a second that these peers answer, with hardly any flagged.
		capacity float64
	}{
		"upload":    {shortage{upload: 100_000}, 70},
		"processor": {shortage{upload: -1, perPacket: 6 * time.Millisecond}, 120},
	} {
		t.Run(name, func(t *testing.T) {
			c.run(t, func(t *testing.T, traffic *traffic) {
				traffic.offer(3, 0, 10*time.Second)
				traffic.offer(0, 3*c.capacity, 15*time.Second)
				steady := traffic.offer(0, 3*c.capacity, 30*time.Second)
				traffic.offer(0, c.capacity/4, 10*time.Second)
				after := traffic.offer(0, c.capacity/2, 5*time.Second)
				traffic.requests.Wait()
				whole := 3*c.capacity - float64(steady.flagged.Load())/30
				if whole < 0.8*c.capacity || after.flagged.Load() > 0 {
					t.Errorf("%.0f answers a second were whole, and %d were flagged afterwards", whole, after.flagged.Load())
				}
			})
		})
	}
}

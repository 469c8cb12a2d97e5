package cuts_test

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func wrongPort(cfg *node.Config) {
	cfg.Advertise = netip.AddrPortFrom(netip.MustParseAddrPort(cfg.Conn.LocalAddr().String()).Addr(), 9)
}

// loseBaseline does to a stopped peer's store what the second release did when it started as unreachable.
func loseBaseline(w *World, p *Peer) {
	st := p.Disk.Open()
	if err := cmp.Or(st.Update(func(tx store.Writer) error { return tx.Delete(store.Meta, []byte("overlay/baseline")) }), st.Close()); err != nil {
		w.T.Fatal(err)
	}
}

func comesBack(w *World, within time.Duration, posts []api.Receipt) {
	w.T.Helper()
	troubled := func(p *Peer) bool { return !w.Shows(p, api.Storing) }
	for began := time.Now(); !w.NeverWrong(time.Second, w.Peers[:1], posts) || slices.ContainsFunc(w.Peers, troubled); {
		if time.Since(began) > within {
			w.T.Fatalf("not back after %v", within)
		}
	}
	w.Expect("storm", append(posts, w.SavePosts(1)...)...)
}

func TestANetworkComesBackAfterAllStoppedStoring(t *testing.T) {
	for name, mistake := range map[string]func(*node.Config){"a wrong port": wrongPort, "as clients": ClientOnly} {
		for _, size := range []int{3, 5, 8} {
			for _, apart := range []time.Duration{0, 20 * time.Second} {
				t.Run(fmt.Sprintf("%d, %v apart, %s", size, apart, name), func(t *testing.T) {
					InEmptyWorld(t, nil, func(_ *testing.T, w *World) {
						w.Grow(size)
						posts := w.SavePosts(5)
						w.RestartWith(w.Peers, apart, mistake)
						time.Sleep(time.Minute)
						w.RestartWith(w.Peers, 0, mistake)
						time.Sleep(time.Minute)
						w.RestartWith(w.Peers, 0, nil)
						comesBack(w, time.Minute, posts)
					})
				})
			}
		}
	}
}

func TestANetworkComesBackAfterAllResigned(t *testing.T) {
	InEmptyWorld(t, nil, func(_ *testing.T, w *World) {
		w.Grow(8)
		posts := w.SavePosts(5)
		for _, p := range w.Peers {
			p.Disk.SetFull(true)
		}
		time.Sleep(time.Second)
		for _, p := range w.Peers {
			p.Client().Overlay.Resign()
		}
		time.Sleep(time.Minute)
		for _, p := range w.Peers {
			p.Disk.SetFull(false)
		}
		comesBack(w, time.Minute, posts)
	})
}

// harm leaves a network with no member, in which all but the last kept have lost their baselines.
func harm(w *World, apart time.Duration, kept int) {
	w.RestartWith(w.Peers[:len(w.Peers)-kept], apart, wrongPort)
	time.Sleep(2 * time.Minute)
	for _, p := range w.Peers[:len(w.Peers)-kept] {
		w.Kill(p)
		loseBaseline(w, p)
	}
}

func TestANetworkThatHasLostItsBaselinesComesBack(t *testing.T) {
	for _, c := range []struct {
		size, kept int
		apart      time.Duration
	}{{3, 0, 0}, {5, 0, 0}, {20, 0, 0}, {5, 1, 0}, {5, 0, 30 * time.Second}, {12, 0, 30 * time.Second}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			InEmptyWorld(t, nil, func(_ *testing.T, w *World) {
				w.Grow(c.size)
				posts := w.SavePosts(5)
				harm(w, c.apart, c.kept)
				w.RestartWith(w.Peers, 0, nil)
				comesBack(w, 4*time.Minute, posts)
			})
		})
	}
}

func TestFormerMembersDoNotStartAgainWhileOneIsUnheard(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		w.Grow(5)
		posts := w.SavePosts(5)
		harm(w, 0, 0)
		w.RestartWith(w.Peers[:4], 0, nil)
		time.Sleep(10 * time.Minute)
		if slices.ContainsFunc(w.Peers[:4], func(p *Peer) bool { return p.Client().Overlay.IsMember() }) {
			t.Fatal("they went on, though the fifth may be in a network beyond a cut")
		}
		w.RestartWith(w.Peers[4:], 0, nil)
		comesBack(w, 4*time.Minute, posts)
	})
}

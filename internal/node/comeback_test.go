package node_test

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/store"
)

func wrongPort(cfg *node.Config) {
	cfg.Advertise = netip.AddrPortFrom(netip.MustParseAddrPort(cfg.Conn.LocalAddr().String()).Addr(), 9)
}

func clientOnly(cfg *node.Config) { cfg.ClientOnly = true }

// restartWith restarts peers one by one, with no seeds and a change to their settings.
func (w *world) restartWith(peers []*peer, apart time.Duration, change func(*node.Config)) {
	usual := w.tune
	defer func() { w.tune = usual }()
	w.tune = func(cfg *node.Config) {
		usual(cfg)
		if cfg.Join = nil; change != nil {
			change(cfg)
		}
	}
	for _, p := range peers {
		w.kill(p)
		w.start(p)
		time.Sleep(apart)
	}
}

// loseBaseline does to a stopped peer's store what the second release did when it started as unreachable.
func (w *world) loseBaseline(p *peer) {
	st := p.disk.Open()
	if err := cmp.Or(st.Update(func(tx store.Writer) error { return tx.Delete(store.Meta, []byte("overlay/baseline")) }), st.Close()); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) savePosts(n int) (posts []api.Receipt) {
	for range n {
		posts = append(posts, w.save(w.anyUp(), api.Draft{Text: fmt.Sprint("storm word", w.rng.Uint32())}))
	}
	time.Sleep(due)
	return posts
}

// neverWrong searches at some peers for a time, and returns whether the last answers were all whole.
func (w *world) neverWrong(d time.Duration, at []*peer, posts []api.Receipt) (whole bool) {
	w.t.Helper()
	for began := time.Now(); time.Since(began) < d; time.Sleep(250 * time.Millisecond) {
		whole = true
		for _, p := range at {
			answer, err := p.Search(w.ctx, api.Request{Query: "storm", Limit: 50})
			if err != nil || answer.Partial {
				whole = false
			} else if len(answer.Results) != len(posts) {
				w.t.Fatalf("after %v a whole answer has %d of %d posts", time.Since(began), len(answer.Results), len(posts))
			}
		}
	}
	return whole
}

func (w *world) comesBack(within time.Duration, posts []api.Receipt) {
	w.t.Helper()
	troubled := func(p *peer) bool { return !w.shows(p, api.Storing) }
	for began := time.Now(); !w.neverWrong(time.Second, w.peers[:1], posts) || slices.ContainsFunc(w.peers, troubled); {
		if time.Since(began) > within {
			w.t.Fatalf("not back after %v", within)
		}
	}
	w.expect("storm", append(posts, w.savePosts(1)...)...)
}

func TestANetworkComesBackAfterAllStoppedStoring(t *testing.T) {
	for name, mistake := range map[string]func(*node.Config){"a wrong port": wrongPort, "as clients": clientOnly} {
		for _, size := range []int{3, 5, 8} {
			for _, apart := range []time.Duration{0, 20 * time.Second} {
				t.Run(fmt.Sprintf("%d, %v apart, %s", size, apart, name), func(t *testing.T) {
					inEmptyWorld(t, nil, func(_ *testing.T, w *world) {
						w.grow(size)
						posts := w.savePosts(5)
						w.restartWith(w.peers, apart, mistake)
						time.Sleep(time.Minute)
						w.restartWith(w.peers, 0, mistake)
						time.Sleep(time.Minute)
						w.restartWith(w.peers, 0, nil)
						w.comesBack(time.Minute, posts)
					})
				})
			}
		}
	}
}

func TestANetworkComesBackAfterAllResigned(t *testing.T) {
	inEmptyWorld(t, nil, func(_ *testing.T, w *world) {
		w.grow(8)
		posts := w.savePosts(5)
		for _, p := range w.peers {
			p.disk.SetFull(true)
		}
		time.Sleep(time.Second)
		for _, p := range w.peers {
			p.Client().Overlay.Resign()
		}
		time.Sleep(time.Minute)
		for _, p := range w.peers {
			p.disk.SetFull(false)
		}
		w.comesBack(time.Minute, posts)
	})
}

// harm leaves a network with no member, in which all but the last kept have lost their baselines.
func (w *world) harm(apart time.Duration, kept int) {
	w.restartWith(w.peers[:len(w.peers)-kept], apart, wrongPort)
	time.Sleep(2 * time.Minute)
	for _, p := range w.peers[:len(w.peers)-kept] {
		w.kill(p)
		w.loseBaseline(p)
	}
}

func TestANetworkThatHasLostItsBaselinesComesBack(t *testing.T) {
	for _, c := range []struct {
		size, kept int
		apart      time.Duration
	}{{3, 0, 0}, {5, 0, 0}, {20, 0, 0}, {5, 1, 0}, {5, 0, 30 * time.Second}, {12, 0, 30 * time.Second}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			inEmptyWorld(t, nil, func(_ *testing.T, w *world) {
				w.grow(c.size)
				posts := w.savePosts(5)
				w.harm(c.apart, c.kept)
				w.restartWith(w.peers, 0, nil)
				w.comesBack(4*time.Minute, posts)
			})
		})
	}
}

func TestFormerMembersDoNotStartAgainWhileOneIsUnheard(t *testing.T) {
	inEmptyWorld(t, nil, func(t *testing.T, w *world) {
		w.grow(5)
		posts := w.savePosts(5)
		w.harm(0, 0)
		w.restartWith(w.peers[:4], 0, nil)
		time.Sleep(10 * time.Minute)
		if slices.ContainsFunc(w.peers[:4], func(p *peer) bool { return p.Client().Overlay.IsMember() }) {
			t.Fatal("they went on, though the fifth may be in a network beyond a cut")
		}
		w.restartWith(w.peers[4:], 0, nil)
		w.comesBack(4*time.Minute, posts)
	})
}

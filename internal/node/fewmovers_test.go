package node_test

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/node"
)

// outage stops some of a new network's peers for a minute. The first of them return at new addresses, and the last stay away.
type outage struct {
	block              string // 198.20 counts as public, and exists only in the simulated network
	size, moving, away int
	// seeded says that they are told the first one's new address.
	seeded bool
}

// play returns an error if the network cannot save a post and answer in full, some minutes later.
func (o outage) play(w *world) error {
	w.foundIn(o.block, o.size)
	movers, giveSockets := w.peers[:o.moving], w.tune
	for i, p := range movers {
		w.kill(p)
		p.host = must(w.net.AddAt(netip.MustParseAddrPort(fmt.Sprintf("%s.%d.1:7707", o.block, 100+i)), homeLink))
	}
	for _, p := range w.peers[o.size-o.away:] {
		w.kill(p)
	}
	time.Sleep(time.Minute)
	w.tune = func(cfg *node.Config) {
		giveSockets(cfg)
		if cfg.Join = nil; o.seeded {
			cfg.Join = []netip.AddrPort{movers[0].host.Addr()}
		}
	}
	for _, p := range movers {
		w.start(p)
		time.Sleep(time.Second)
	}
	return w.recovers(w.peers[o.size-o.away-1])
}

func (w *world) foundIn(block string, size int) {
	for i := range size {
		w.addAt(fmt.Sprintf("%s.%d.1:7707", block, i), homeLink)
	}
	w.settle()
	time.Sleep(30 * time.Second)
}

func (w *world) recovers(p *peer) error {
	time.Sleep(200 * time.Second)
	if must(p.Publish(w.ctx, api.Draft{Text: "storm"})).State != api.Saved || must(p.Search(w.ctx, api.Request{Query: "storm"})).Partial {
		return errors.New("posts wait or answers are flagged, minutes after the movers are back")
	}
	return nil
}

// restartAt kills a peer, and starts it at another address after a pause, with one seed.
func (w *world) restartAt(p *peer, addr string, pause time.Duration, seed *peer) {
	w.kill(p)
	p.host = must(w.net.AddAt(netip.MustParseAddrPort(addr), homeLink))
	time.Sleep(pause)
	giveSockets := w.tune
	w.tune = func(cfg *node.Config) {
		giveSockets(cfg)
		cfg.Join = []netip.AddrPort{seed.host.Addr()}
	}
	w.start(p)
	w.tune = giveSockets
}

// The second reaches the third at its old address, so it never greets its seed, and knows that one only as a contact.
func TestThreeRestartAtNewAddressesInQuickTurns(t *testing.T) {
	for gap := 100 * time.Millisecond; gap < time.Second; gap += 200 * time.Millisecond {
		t.Run(gap.String(), func(t *testing.T) {
			inEmptyWorld(t, nil, func(t *testing.T, w *world) {
				w.foundIn("10.1", 3)
				for turn, seed := range []*peer{w.peers[0], w.peers[2], w.peers[2]} {
					w.restartAt(w.peers[(turn+2)%3], fmt.Sprintf("10.1.%d.1:7707", 100+turn), 2*time.Second, seed)
					time.Sleep(gap)
				}
				if err := w.recovers(w.peers[0]); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// The mover takes its new seat before the dead one is evicted, and four of six seats are too few to drop any.
func TestKnownBugADeathAndAMoveToANewSubnetFlagADay(t *testing.T) {
	inEmptyWorld(t, nil, func(t *testing.T, w *world) {
		w.foundIn("198.20", 5)
		w.kill(w.peers[4])
		w.restartAt(w.peers[1], "198.20.100.1:7707", 0, w.peers[0])
		err := w.recovers(w.peers[0])
		knownbug.Sometimes(t, func() error { return err })
	})
}

// Each mover is whole with the peer that stayed, which is not whole until it has found both.
func TestTwoOfThreeReturnAtNewAddresses(t *testing.T) {
	for _, o := range []outage{{"10.1", 3, 2, 0, false}, {"10.1", 3, 2, 0, true}, {"198.20", 3, 2, 0, false}, {"198.20", 3, 2, 0, true}} {
		t.Run(fmt.Sprint(o), func(t *testing.T) {
			inEmptyWorld(t, nil, func(t *testing.T, w *world) {
				if err := o.play(w); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// One mover resigns before a second peer has told it its address. The other two may be copies, and are then too few.
func TestKnownBugThreeOfFourAtNewAddressesWaitForTheFourth(t *testing.T) {
	inEmptyWorld(t, nil, func(t *testing.T, w *world) {
		err := outage{"10.1", 4, 3, 1, true}.play(w)
		knownbug.Sometimes(t, func() error { return err })
	})
}

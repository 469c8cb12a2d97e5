package addresses_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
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
func (o outage) play(w *World) error {
	foundIn(w, o.block, o.size)
	movers, giveSockets := w.Peers[:o.moving], w.Tune
	for i, p := range movers {
		w.Kill(p)
		p.Host = Must(w.Net.AddAt(netip.MustParseAddrPort(fmt.Sprintf("%s.%d.1:7707", o.block, 100+i)), HomeLink))
	}
	for _, p := range w.Peers[o.size-o.away:] {
		w.Kill(p)
	}
	time.Sleep(time.Minute)
	w.Tune = func(cfg *node.Config) {
		giveSockets(cfg)
		if cfg.Join = nil; o.seeded {
			cfg.Join = []netip.AddrPort{movers[0].Host.Addr()}
		}
	}
	for _, p := range movers {
		w.Start(p)
		time.Sleep(time.Second)
	}
	return w.Recovers(w.Peers[o.size-o.away-1])
}

func foundIn(w *World, block string, size int) {
	for i := range size {
		addAt(w, fmt.Sprintf("%s.%d.1:7707", block, i), HomeLink)
	}
	w.Settle()
	time.Sleep(30 * time.Second)
}

// restartAt kills a peer, and starts it at another address after a pause, with one seed.
func restartAt(w *World, p *Peer, addr string, pause time.Duration, seed *Peer) {
	w.Kill(p)
	p.Host = Must(w.Net.AddAt(netip.MustParseAddrPort(addr), HomeLink))
	time.Sleep(pause)
	giveSockets := w.Tune
	w.Tune = func(cfg *node.Config) {
		giveSockets(cfg)
		cfg.Join = []netip.AddrPort{seed.Host.Addr()}
	}
	w.Start(p)
	w.Tune = giveSockets
}

// The second reaches the third at its old address, so it never greets its seed, and knows that one only as a contact.
func TestThreeRestartAtNewAddressesInQuickTurns(t *testing.T) {
	for gap := 100 * time.Millisecond; gap < time.Second; gap += 200 * time.Millisecond {
		t.Run(gap.String(), func(t *testing.T) {
			InEmptyWorld(t, nil, func(t *testing.T, w *World) {
				foundIn(w, "10.1", 3)
				for turn, seed := range []*Peer{w.Peers[0], w.Peers[2], w.Peers[2]} {
					restartAt(w, w.Peers[(turn+2)%3], fmt.Sprintf("10.1.%d.1:7707", 100+turn), 2*time.Second, seed)
					time.Sleep(gap)
				}
				if err := w.Recovers(w.Peers[0]); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// Each mover is whole with the peer that stayed, which is not whole until it has found both.
func TestTwoOfThreeReturnAtNewAddresses(t *testing.T) {
	for _, o := range []outage{{"10.1", 3, 2, 0, false}, {"10.1", 3, 2, 0, true}, {"198.20", 3, 2, 0, false}, {"198.20", 3, 2, 0, true}} {
		t.Run(fmt.Sprint(o), func(t *testing.T) {
			InEmptyWorld(t, nil, func(t *testing.T, w *World) {
				if err := o.play(w); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// A mover that waited for a second witness would resign. The other two may be copies, and would then be too few.
func TestThreeOfFourAtNewAddressesGoOnWithoutTheFourth(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		if err := (outage{"10.1", 4, 3, 1, true}).play(w); err != nil {
			t.Error(err)
		}
	})
}

// roamers are the sockets of all runs so far, whose addresses can change under them.
type roamers []*Roaming

func (r *roamers) add(cfg *node.Config) {
	socket := new(Roaming)
	socket.Current.Store(cfg.Conn.(*simnet.Conn))
	cfg.Conn, *r = socket, append(*r, socket)
}

// Each mover reaches only the third, so one peer's word must be enough for it to test its address.
func TestTwoOfThreeRunningPeersChangeTheirAddressesTogether(t *testing.T) {
	var sockets roamers
	InEmptyWorld(t, sockets.add, func(t *testing.T, w *World) {
		// In a larger network they pass their tests for sure, and the next are ten minutes away.
		foundIn(w, "10.1", 5)
		for _, p := range w.Peers[1:3] {
			w.Kill(p)
			time.Sleep(time.Minute)
		}
		w.Peers = slices.Delete(w.Peers, 1, 3)
		for i, socket := range sockets[3:] {
			mover := w.Peers[1+i]
			mover.Host = Must(w.Net.Add(HomeLink))
			_ = socket.Current.Swap(mover.Host.Listen()).Close() // it cannot fail
		}
		awaitNewAddresses(w, time.Minute)
		if err := w.Recovers(w.Peers[0]); err != nil {
			t.Error(err)
		}
	})
}

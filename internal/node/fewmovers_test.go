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
	for i := range o.size {
		w.addAt(fmt.Sprintf("%s.%d.1:7707", o.block, i), homeLink)
	}
	w.settle()
	time.Sleep(30 * time.Second)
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
	time.Sleep(200 * time.Second)
	p := w.peers[o.size-o.away-1]
	if must(p.Publish(w.ctx, api.Draft{Text: "storm"})).State != api.Saved || must(p.Search(w.ctx, api.Request{Query: "storm"})).Partial {
		return errors.New("posts wait or answers are flagged, minutes after the movers are back")
	}
	return nil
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

package links_test

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/invitation"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

// addOldPeer returns an address that is the first to answer every hello, with a welcome of the last wire version.
func addOldPeer(t *testing.T, w *World) netip.AddrPort {
	const welcome = 1
	host := Must(w.Net.Add(simnet.Link{}))
	conn := host.Listen()
	t.Cleanup(func() { _ = conn.Close() })
	go func() {
		for buf := make([]byte, 2000); ; {
			n, from, err := conn.ReadFromUDPAddrPort(buf)
			if err != nil {
				return
			}
			buf[0], buf[1] = transport.WireVersion-1, welcome
			_, _ = conn.WriteToUDPAddrPort(buf[:n], from)
		}
	}()
	return host.Addr()
}

func TestOnePeerOfAnotherVersionDoesNotSpoilAnInvitation(t *testing.T) {
	InWorld(t, 3, 100, func(t *testing.T, w *World) {
		old, member := addOldPeer(t, w), w.Peers[0].Host.Addr()
		invited := Must(invitation.Parse(Must(w.Peers[0].Invite(w.Ctx, old.String(), member.String())).Text))
		for _, invited := range []*invitation.Invitation{&invited, nil} {
			w.Tune = func(cfg *node.Config) { cfg.Join, cfg.Invited = []netip.AddrPort{old, member}, invited }
			w.Grow(1)
		}
	})
}

func TestAJoinerNamesTheVersionIfNobodyElseAnswers(t *testing.T) {
	InWorld(t, 0, 100, func(t *testing.T, w *World) {
		_, err := node.Start(w.Ctx, node.Config{
			Store: simdisk.NewDisk().Open(), Conn: Must(w.Net.Add(HomeLink)).Listen(), Rand: rand.NewChaCha8([32]byte{}),
			Join: []netip.AddrPort{addOldPeer(t, w), Must(w.Net.Add(HomeLink)).Addr()},
		})
		if !errors.Is(err, transport.ErrVersion) {
			t.Errorf("got %v", err)
		}
	})
}

package links_test

import (
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/invitation"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func TestAnInvitationExpiresAndItsMembersStay(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		const day = 24 * time.Hour
		c := &Calendar{World: w}
		w.Tune = func(cfg *node.Config) { c.SetClock(cfg); cfg.Closed = true }
		founder := w.Add()
		invited := Must(invitation.Parse(Must(founder.Invite(w.Ctx, founder.Host.Addr().String())).Text))
		w.Tune = func(cfg *node.Config) { c.SetClock(cfg); cfg.Invited = &invited }
		c.SuspendFor(29 * day)
		w.Grow(2)
		c.SuspendFor(2 * day)
		w.Kill(w.Peers[1])
		w.Start(w.Peers[1])
		w.Settle()

		host := Must(w.Net.Add(HomeLink))
		finder := node.Config{Store: simdisk.NewDisk().Open(), Conn: host.Listen()}
		finder.Join, finder.Rand = []netip.AddrPort{founder.Host.Addr()}, rand.NewChaCha8([32]byte{})
		w.Tune(&finder)
		if n, err := node.Start(w.Ctx, finder); err == nil {
			t.Error("an expired invitation opens the network", n.Close())
		} else if !strings.Contains(err.Error(), "expired") || host.Received() > 0 {
			t.Errorf("its finder got %d bytes, and: %v", host.Received(), err)
		}
	})
}

package links_test

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/invitation"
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

func inClosedNetwork(t *testing.T, members int, test func(*testing.T, *Calendar)) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		c := &Calendar{World: w}
		w.Tune = func(cfg *node.Config) { c.SetClock(cfg); cfg.Closed = true }
		founder := w.Add()
		invited := Must(invitation.Parse(Must(founder.Invite(w.Ctx, founder.Host.Addr().String())).Text))
		w.Tune = func(cfg *node.Config) { c.SetClock(cfg); cfg.Invited = &invited }
		w.Grow(members - 1)
		test(t, c)
	})
}

func TestASlowClockThatStartsFirstNeitherTakesNorMakesInvitations(t *testing.T) {
	inClosedNetwork(t, 5, func(t *testing.T, c *Calendar) {
		slow := c.Peers[0]
		c.SuspendFor(40 * 24 * time.Hour)
		c.KillAll(c.Peers)
		c.RestartWith([]*Peer{slow}, 3*time.Second, func(cfg *node.Config) { cfg.Wall = time.Now })

		host := Must(c.Net.Add(HomeLink))
		finder := node.Config{Store: simdisk.NewDisk().Open(), Conn: host.Listen()}
		finder.Join, finder.Rand = []netip.AddrPort{slow.Host.Addr()}, rand.NewChaCha8([32]byte{})
		c.Tune(&finder)
		if n, err := node.Start(c.Ctx, finder); err == nil {
			t.Error("an expired invitation opens the network", n.Close())
		}
		if _, err := slow.Invite(c.Ctx, slow.Host.Addr().String()); !errors.Is(err, api.ErrUnavailable) {
			t.Error("a clock that nobody has confirmed dates an invitation:", err)
		}
	})
}

func TestALoneSurvivorInvitesOnceTheRestAreRetired(t *testing.T) {
	inClosedNetwork(t, 3, func(_ *testing.T, c *Calendar) {
		survivor := c.Peers[0]
		c.KillAll(c.Peers)
		c.Start(survivor)
		time.Sleep(2 * time.Minute)
		c.Retire(c.Peers[:1], c.Peers[1:])
		time.Sleep(time.Minute)
		Must(survivor.Invite(c.Ctx))
		c.Grow(2)
		c.Save(survivor, api.Draft{Text: "afresh"})
	})
}

package disks_test

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

// rerouted is the socket of a peer on whose side of a cut an address belongs to another host.
type rerouted struct {
	transport.PacketConn
	shown, host netip.AddrPort
	active      *atomic.Bool
}

func (r rerouted) swap(addr, from, to netip.AddrPort) netip.AddrPort {
	if addr == from && r.active.Load() {
		return to
	}
	return addr
}

func (r rerouted) ReadFromUDPAddrPort(buf []byte) (int, netip.AddrPort, error) {
	n, from, err := r.PacketConn.ReadFromUDPAddrPort(buf)
	return n, r.swap(from, r.host, r.shown), err
}

func (r rerouted) WriteToUDPAddrPort(buf []byte, to netip.AddrPort) (int, error) {
	return r.PacketConn.WriteToUDPAddrPort(buf, r.swap(to, r.shown, r.host))
}

// startSnapshotAtTheSameAddress parts three of five peers from the other two,
// who reach a snapshot of the third in its place.
func startSnapshotAtTheSameAddress(c *Calendar, marked bool) *double {
	var active atomic.Bool
	d := copyThirdPeer(c, false)
	c.RestartWith(d.sides[1][:2], time.Minute, func(cfg *node.Config) {
		cfg.Conn = rerouted{cfg.Conn, c.Peers[2].Host.Addr(), d.clone.Host.Addr(), &active}
	})
	time.Sleep(time.Minute)
	c.Part(d.sides[0], d.sides[1])
	d.clone.Disk = c.Peers[2].Disk.Snapshot()
	if marked {
		copyFolders(d.clone)()
	}
	active.Store(true)
	c.Start(d.clone)
	return d
}

func TestKnownBugASnapshotAtItsOriginalsAddressMakesASecondSide(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		d := startSnapshotAtTheSameAddress(c, false)
		knownbug.Always(t, func() error { return d.PostOnBothSides(d.sides, 4*time.Minute) })
	})
}

// The snapshot's side gets the same packets as above, and here it must go on.
func TestWritesResumeAfterTwoDeathsAndARestartAmongFive(t *testing.T) {
	OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) {
		d := startSnapshotAtTheSameAddress(c, false)
		c.KillAll(d.sides[0])
		time.Sleep(time.Minute)
		c.Save(d.sides[1][0], api.Draft{Text: "storm"})
	})
}

func TestADeclaredCopyAtItsOriginalsAddressMakesNoSecondSide(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		d := startSnapshotAtTheSameAddress(c, true)
		if err := d.PostOnBothSides(d.sides, 4*time.Minute); err != nil {
			t.Error(err)
		}
	})
}

package addresses_test

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

// patientNAT lets in what comes from an address that it has sent to within half an hour.
type patientNAT struct {
	transport.PacketConn
	sentAt sync.Map
}

func (n *patientNAT) WriteToUDPAddrPort(buf []byte, to netip.AddrPort) (int, error) {
	n.sentAt.Store(to, time.Now())
	return n.PacketConn.WriteToUDPAddrPort(buf, to)
}

func (n *patientNAT) ReadFromUDPAddrPort(buf []byte) (int, netip.AddrPort, error) {
	for {
		size, from, err := n.PacketConn.ReadFromUDPAddrPort(buf)
		if at, ok := n.sentAt.Load(from); err != nil || ok && time.Since(at.(time.Time)) < 30*time.Minute {
			return size, from, err
		}
	}
}

func TestPeersBehindAPatientNATNeverStore(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		const members, hidden = 10, 10
		w.Grow(members)
		spareSockets := w.Tune
		w.Tune = func(cfg *node.Config) {
			spareSockets(cfg)
			cfg.Conn = &patientNAT{PacketConn: cfg.Conn}
		}
		for range hidden {
			w.ComesToShow(time.Minute, w.Add(), api.Client, "not_reachable")
		}
		for began := time.Now(); time.Since(began) < 20*time.Minute; time.Sleep(5 * time.Second) {
			if slices.ContainsFunc(w.Peers[members:], func(p *Peer) bool { return p.Client().Overlay.IsMember() }) {
				t.Fatalf("after %v a peer that no stranger can reach is a member", time.Since(began))
			}
		}
	})
}

package addresses_test

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// gateway is a socket behind a router, which gives it several addresses.
type gateway struct {
	local   net.Addr
	arrived chan datagram
	closed  chan struct{}
	readers sync.WaitGroup

	mu sync.Mutex
	// source gives the host that a destination sees the socket as.
	source func(to netip.AddrPort) *simnet.Host
	open   map[*simnet.Host]*simnet.Conn
}

type datagram struct {
	data []byte
	from netip.AddrPort
}

func newGateway(cfg *node.Config, source func(netip.AddrPort) *simnet.Host, hosts ...*simnet.Host) {
	g := &gateway{
		local: cfg.Conn.LocalAddr(), arrived: make(chan datagram), closed: make(chan struct{}),
		source: source, open: map[*simnet.Host]*simnet.Conn{},
	}
	Must(0, cfg.Conn.Close())
	for _, host := range hosts {
		g.listen(host)
	}
	cfg.Conn = g
}

func (g *gateway) listen(host *simnet.Host) {
	conn := host.Listen()
	g.open[host] = conn
	g.readers.Go(func() {
		for buf := make([]byte, 2000); ; {
			n, from, err := conn.ReadFromUDPAddrPort(buf)
			if err != nil {
				return
			}
			select {
			case g.arrived <- datagram{slices.Clone(buf[:n]), from}:
			case <-g.closed:
			}
		}
	})
}

func (g *gateway) ReadFromUDPAddrPort(buf []byte) (int, netip.AddrPort, error) {
	select {
	case d := <-g.arrived:
		return copy(buf, d.data), d.from, nil
	case <-g.closed:
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}

func (g *gateway) WriteToUDPAddrPort(buf []byte, to netip.AddrPort) (int, error) {
	if conn := g.connTo(to); conn != nil {
		return conn.WriteToUDPAddrPort(buf, to)
	}
	return 0, net.ErrClosed
}

func (g *gateway) connTo(to netip.AddrPort) *simnet.Conn {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open == nil {
		return nil
	}
	host := g.source(to)
	if g.open[host] == nil {
		g.listen(host)
	}
	return g.open[host]
}

func (g *gateway) LocalAddr() net.Addr { return g.local }

func (g *gateway) Close() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, conn := range g.open {
		_ = conn.Close() // it may be unplugged
	}
	g.open = nil
	close(g.closed)
	g.readers.Wait()
	return nil
}

// Such a NAT gives each partner another port, so no two see the laptop at one address.
func TestAStoringPeerThatWakesBehindASymmetricNATBecomesAClient(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		w.Grow(3)
		wakesAt, ports := time.Now().Add(time.Minute), map[netip.AddrPort]*simnet.Host{}
		w.Tune = func(cfg *node.Config) {
			home := cfg.Conn.(*simnet.Conn).Host()
			newGateway(cfg, func(to netip.AddrPort) *simnet.Host {
				if time.Now().Before(wakesAt) {
					return home
				}
				if ports[to] == nil {
					ports[to] = Must(w.Net.Add(simnet.Link{Delay: HomeLink.Delay, NAT: true}))
				}
				return ports[to]
			}, home)
		}
		laptop := w.Add()
		w.Settle()
		time.Sleep(time.Until(wakesAt) - 25*time.Second)
		laptop.Host.Unplug()
		time.Sleep(25 * time.Second)
		w.ComesToShow(time.Minute, laptop, api.Client, "not_reachable")
		if err := w.Recovers(laptop); err != nil {
			t.Error(err)
		}
	})
}

// A founder's own LAN joins it first, so all the members are listed at private addresses.
func TestFriendsOutsideAFoundersLANAreToldSoUntilItsMembersAdvertise(t *testing.T) {
	InEmptyWorld(t, nil, func(_ *testing.T, w *World) {
		h := newHome(w)
		h.startLAN()
		post := w.Save(h.lan[0], api.Draft{Text: "fete"})
		friends := []*Peer{h.addFriend(), h.addFriend(), h.addFriend(), h.addFriend()}
		for _, friend := range friends {
			w.ComesToShow(30*time.Second, friend, api.Client, "other_addresses")
		}

		h.advertising = len(h.lan)
		for _, p := range h.lan {
			w.Kill(p)
			w.Start(p)
		}
		time.Sleep(2 * time.Minute)
		for _, friend := range friends {
			w.ComesToShow(0, friend, api.Storing)
		}
		w.Expect("fete", post)
	})
}

// The router forwards one port, and does not let its LAN reach that.
func TestFriendsJoinAFounderThatAdvertisesThoughItsLANCameFirst(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		h := newHome(w)
		h.advertising = 1
		w.Part(h.ports, h.ports)
		SetNAT(h.ports[1], true)
		SetNAT(h.ports[2], true)
		h.startLAN()
		for range 4 {
			h.addFriend()
		}
		for _, p := range w.Peers[2:4] {
			if err := w.Recovers(p); err != nil {
				t.Error(err)
			}
		}
	})
}

// home is a LAN of three peers, each with a port of the router's. The first few advertise theirs.
type home struct {
	*World
	lan, ports  []*Peer
	advertising int
}

func newHome(w *World) *home {
	h, giveSockets := &home{World: w}, w.Tune
	w.Tune = func(cfg *node.Config) {
		giveSockets(cfg)
		h.connect(cfg)
	}
	for i := range 3 {
		port := netip.MustParseAddrPort(fmt.Sprint("198.20.0.2:", 7707+i))
		h.ports = append(h.ports, &Peer{Host: Must(w.Net.AddAt(port, HomeLink))})
	}
	return h
}

func (h *home) startLAN() {
	for i := range h.ports {
		h.lan = append(h.lan, addAt(h.World, fmt.Sprintf("192.168.1.%d:7707", 10+i), HomeLink))
	}
	time.Sleep(time.Minute)
}

func (h *home) connect(cfg *node.Config) {
	host := cfg.Conn.(*simnet.Conn).Host()
	if network.IsPublic(host.Addr().Addr()) {
		cfg.Join = []netip.AddrPort{h.ports[0].Host.Addr()}
		return
	}
	i := int(host.Addr().Addr().As4()[3]) - 10
	port := h.ports[i].Host
	if i < h.advertising {
		cfg.Advertise = port.Addr()
	}
	cfg.SpareSocket = nil
	newGateway(cfg, func(to netip.AddrPort) *simnet.Host {
		if netip.MustParsePrefix("192.168.1.0/24").Contains(to.Addr()) {
			return host
		}
		return port
	}, host, port)
}

func (h *home) addFriend() *Peer {
	addr := netip.MustParseAddrPort(fmt.Sprintf("198.20.%d.2:7707", len(h.Peers)))
	for _, p := range h.lan {
		h.Net.CutOneWay([]netip.AddrPort{addr}, []netip.AddrPort{p.Host.Addr()})
	}
	return addAt(h.World, addr.String(), HomeLink)
}

// A gateway's inner peer is such a client.
func TestAClientOnAFoundersLANWallsNobodyOut(t *testing.T) {
	InEmptyWorld(t, nil, func(_ *testing.T, w *World) {
		h := newHome(w)
		h.lan = []*Peer{addAt(w, "192.168.1.10:7707", HomeLink)}
		storing := w.Tune
		w.Tune = func(cfg *node.Config) {
			storing(cfg)
			ClientOnly(cfg)
		}
		client := addAt(w, "192.168.1.11:7707", HomeLink)
		h.lan, w.Tune = append(h.lan, client), storing
		time.Sleep(10 * time.Second)
		for _, friend := range []*Peer{h.addFriend(), h.addFriend(), h.addFriend()} {
			w.ComesToShow(time.Minute, friend, api.Storing)
		}
		w.Save(client, api.Draft{Text: "fete"})
	})
}

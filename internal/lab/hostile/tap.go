package hostile

import (
	"bytes"
	"net"
	"net/netip"
	"sync"

	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
)

const recordedPackets = 64

// packet is a datagram, and the address at the other end.
type packet struct {
	payload []byte
	remote  netip.AddrPort
}

// tap is a connection that records its latest packets, both ways, to be replayed.
type tap struct {
	transport.PacketConn

	mu      sync.Mutex
	packets []packet
}

func newTap(conn transport.PacketConn) *tap { return &tap{PacketConn: conn} }

func (t *tap) ReadFromUDPAddrPort(buf []byte) (int, netip.AddrPort, error) {
	n, from, err := t.PacketConn.ReadFromUDPAddrPort(buf)
	if err == nil {
		t.record(buf[:n], from)
	}
	return n, from, err
}

func (t *tap) WriteToUDPAddrPort(payload []byte, to netip.AddrPort) (int, error) {
	t.record(payload, to)
	return t.PacketConn.WriteToUDPAddrPort(payload, to)
}

func (t *tap) record(payload []byte, remote netip.AddrPort) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.packets = append(t.packets[max(len(t.packets)-recordedPackets+1, 0):], packet{bytes.Clone(payload), remote})
}

// recorded returns packets that later ones never overwrite.
func (t *tap) recorded() []packet {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.packets
}

// writeAs sends with a false source address, which only the lab's network in memory carries.
func (t *tap) writeAs(source netip.AddrPort, payload []byte, to netip.AddrPort) {
	if simulated, ok := t.PacketConn.(*simnet.Conn); ok {
		simulated.WriteAs(source, payload, to)
	}
}

// mask is a connection that sends through a tap under another address, and so hears nothing.
type mask struct {
	*tap
	source netip.AddrPort
	closed chan struct{}
}

func (m mask) ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error) {
	<-m.closed
	return 0, netip.AddrPort{}, net.ErrClosed
}

func (m mask) WriteToUDPAddrPort(payload []byte, to netip.AddrPort) (int, error) {
	m.writeAs(m.source, payload, to)
	return len(payload), nil
}

func (m mask) Close() error {
	close(m.closed)
	return nil
}

// Package quietio reads and writes without waking the Go runtime's monitor thread.
//
// Every ordinary system call wakes that thread, which then polls every 20 µs until the process is
// idle again. A peer wakes for one small packet at a time, so that was a quarter of its CPU. Calls
// that cannot block need no monitor, and on Linux this package makes them unannounced. Waiting
// is still left to the runtime's poller, so deadlines and Close work as usual. A datagram alone
// does not wait for room there: its write fails.
package quietio

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

// PacketConn is the part of *net.UDPConn that UDP offers.
type PacketConn interface {
	ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort([]byte, netip.AddrPort) (int, error)
	SetReadDeadline(time.Time) error
	LocalAddr() net.Addr
	Close() error
}

// truncating has room for any datagram. Windows fails the read of one that is too long for its buffer,
// which a reader cannot tell from a broken socket.
type truncating struct {
	PacketConn
	mu    sync.Mutex
	whole [1 << 16]byte
}

func (c *truncating) ReadFromUDPAddrPort(buf []byte) (int, netip.AddrPort, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, from, err := c.PacketConn.ReadFromUDPAddrPort(c.whole[:])
	return copy(buf, c.whole[:max(n, 0)]), from, err
}

// Listener returns a listener whose TCP connections read and write quietly.
func Listener(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return stream(tcp), err
	}
	return conn, err
}

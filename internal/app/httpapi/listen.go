package httpapi

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
)

// otherLocalhost pairs the two addresses to which browsers and curl resolve localhost.
var otherLocalhost = map[netip.Addr]netip.Addr{
	netip.AddrFrom4([4]byte{127, 0, 0, 1}): netip.IPv6Loopback(),
	netip.IPv6Loopback():                   netip.AddrFrom4([4]byte{127, 0, 0, 1}),
}

// Bind listens on address. If that is one of localhost's two, it takes the port on the other as well,
// or a program there would get the live token of whoever calls localhost.
func Bind(address string) ([]net.Listener, error) {
	first, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	bound := addressOf(first)
	other, isLocalhost := otherLocalhost[bound.Addr().Unmap()]
	if !isLocalhost {
		return []net.Listener{first}, nil
	}
	second, err := net.Listen("tcp", netip.AddrPortFrom(other, bound.Port()).String())
	if err == nil {
		return []net.Listener{first, second}, nil
	}
	if !exists(other) {
		return []net.Listener{first}, nil
	}
	defer first.Close() // only afterwards, so that the system picks another port
	if _, port, _ := net.SplitHostPort(address); port == "0" {
		return Bind(address)
	}
	return nil, err
}

// CloseAll closes what Bind has returned.
func CloseAll(listeners []net.Listener) (err error) {
	for _, listener := range listeners {
		err = errors.Join(err, listener.Close())
	}
	return err
}

func addressOf(listener net.Listener) netip.AddrPort {
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

// exists is false for ::1 on a machine without IPv6.
func exists(addr netip.Addr) bool {
	listener, err := net.Listen("tcp", netip.AddrPortFrom(addr, 0).String())
	return err == nil && listener.Close() == nil
}

// optionalTLS serves TLS and plain HTTP on one port, so that one tunnel carries both.
type optionalTLS struct {
	net.Listener
	config *tls.Config
}

func (l optionalTLS) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &sniffedConn{conn, sync.OnceValues(func() (io.ReadWriter, error) { return sniff(conn, l.config) })}, nil
}

// sniff tells a TLS handshake by its first byte, with which no HTTP method begins.
func sniff(conn net.Conn, config *tls.Config) (io.ReadWriter, error) {
	const handshake = 22
	first := make([]byte, 1)
	if _, err := io.ReadFull(conn, first); err != nil {
		return nil, err
	}
	whole := rewoundConn{conn, io.MultiReader(bytes.NewReader(first), conn)}
	if first[0] == handshake {
		return tls.Server(whole, config), nil
	}
	return whole, nil
}

type rewoundConn struct {
	net.Conn
	reader io.Reader
}

func (c rewoundConn) Read(p []byte) (int, error) { return c.reader.Read(p) }

// sniffedConn sniffs at its first use, so that a silent caller does not hold up Accept.
type sniffedConn struct {
	net.Conn
	stream func() (io.ReadWriter, error)
}

func (c *sniffedConn) Read(p []byte) (int, error) {
	stream, err := c.stream()
	if err != nil {
		return 0, err
	}
	return stream.Read(p)
}

func (c *sniffedConn) Write(p []byte) (int, error) {
	stream, err := c.stream()
	if err != nil {
		return 0, err
	}
	return stream.Write(p)
}

// CloseWrite lets net/http deliver a refusal to a caller that is still sending.
func (c *sniffedConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

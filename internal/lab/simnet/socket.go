package simnet

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"

	"github.com/murmur-search/murmur/internal/base/quietio"
)

// socketBuffer is large so that a lab that runs late loses no packets by it.
const socketBuffer = 4 << 20

// socket is a UDP socket with a goroutine that reads it.
type socket struct {
	udp    quietio.PacketConn
	addr   netip.AddrPort
	reader sync.WaitGroup
}

// bind opens a socket at addr, or on a free loopback port if addr is unset.
func bind(addr netip.AddrPort) (*socket, error) {
	if !addr.IsValid() {
		addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 0)
	}
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, fmt.Errorf("simnet: %w", err)
	}
	_ = udp.SetReadBuffer(socketBuffer) // the system's own limit will do
	return &socket{udp: quietio.UDP(udp), addr: unmap(udp.LocalAddr().(*net.UDPAddr).AddrPort())}, nil
}

// read hands each datagram to deliver until the socket closes.
func (s *socket) read(deliver func(datagram []byte, from netip.AddrPort)) {
	s.reader.Go(func() {
		buf := make([]byte, maxBundleBytes)
		for {
			n, from, err := s.udp.ReadFromUDPAddrPort(buf)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil {
				deliver(buf[:n], unmap(from))
			}
		}
	})
}

func (s *socket) close() error {
	err := s.udp.Close()
	s.reader.Wait()
	return err
}

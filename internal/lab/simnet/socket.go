package simnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/quietio"
)

// A datagram between two hosts starts with the delay, in microseconds, that the
// sender's link adds. The receiver then holds it once for both links, which
// halves the timers and needs no common clock.
const delayBytes = 4

// socketBuffer is large so that a lab that runs late loses no packets by it.
const socketBuffer = 1 << 20

// socket is a UDP socket with a goroutine that reads it.
type socket struct {
	udp    quietio.PacketConn
	reader sync.WaitGroup
}

// bind opens a socket at addr, or on a free loopback port if addr is unset.
func bind(addr netip.AddrPort) (*socket, netip.AddrPort, error) {
	if !addr.IsValid() {
		addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 0)
	}
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, addr, fmt.Errorf("simnet: %w", err)
	}
	_ = udp.SetReadBuffer(socketBuffer) // the system's own limit will do
	return &socket{udp: quietio.UDP(udp)}, unmap(udp.LocalAddr().(*net.UDPAddr).AddrPort()), nil
}

// read hands each datagram to deliver until the socket closes.
func (s *socket) read(deliver func(datagram []byte, from netip.AddrPort)) {
	s.reader.Go(func() {
		buf := make([]byte, 2*MTU)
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

func (s *socket) serve(h *Host) {
	s.read(func(datagram []byte, from netip.AddrPort) {
		// The sender may be on another machine, which knows nothing of our cuts.
		if _, open := h.net.route(from, h.addr); open && len(datagram) >= delayBytes {
			delay := time.Duration(binary.BigEndian.Uint32(datagram)) * time.Microsecond
			h.receive(datagram[delayBytes:], from, delay)
		}
	})
}

func (s *socket) send(payload []byte, to netip.AddrPort, delay time.Duration) {
	var buf [delayBytes + MTU]byte
	binary.BigEndian.PutUint32(buf[:], uint32(delay/time.Microsecond))
	n := delayBytes + copy(buf[delayBytes:], payload)
	_, _ = s.udp.WriteToUDPAddrPort(buf[:n], to) // a failed send is a lost packet
}

func (s *socket) close() error {
	err := s.udp.Close()
	s.reader.Wait()
	return err
}

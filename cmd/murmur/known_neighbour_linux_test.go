package main

import (
	"errors"
	"net"
	"net/netip"
	"os/exec"
	"syscall"
	"testing"

	"github.com/murmur-search/murmur/internal/base/quietio"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// Datagrams that wait for a neighbour's hardware address count against their socket's buffer.
func TestKnownBugDeadNeighboursFillTheSocket(t *testing.T) {
	if !isolated(t, "192.168.7.1/24") {
		return
	}
	check(t, exec.Command("ip", "link", "set", "far", "up").Run())
	plain, err := net.ListenUDP("udp4", nil)
	check(t, err)
	defer plain.Close()
	socket, datagram := quietio.UDP(plain), make([]byte, 1200)
	for range 200 {
		for _, dead := range []string{"192.168.7.2:7707", "192.168.7.3:7707"} {
			_, _ = socket.WriteToUDPAddrPort(datagram, netip.MustParseAddrPort(dead)) // they are lost either way
		}
	}
	knownbug.Always(t, func() error {
		living := netip.AddrPortFrom(netip.MustParseAddr("192.168.7.1"), plain.LocalAddr().(*net.UDPAddr).AddrPort().Port())
		_, err := socket.WriteToUDPAddrPort(datagram, living)
		if errors.Is(err, syscall.EAGAIN) {
			return errors.New("a datagram for a living peer finds the socket full")
		}
		check(t, err)
		return nil
	})
}

package simnet

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// maxTrunks is how many sockets a machine's hosts share. So a run of any size fits any limit on open files.
const maxTrunks = 64

// A datagram starts with four numbers of four bytes: the numbers of its sender and its receiver, the
// microseconds that the sender's link adds, and those on the sender's clock. The receiver holds it
// once for both links, which halves the timers and needs no common clock.
const labelBytes = 16

// Layout says where the hosts of a network on sockets are. Host i has the address
// PrivateAddr(i), and the machines take the hosts in turn.
type Layout struct {
	Hosts int
	// Machines holds each machine's first address, and Machine is this one's
	// place there. With none, this is the only machine and uses free loopback ports.
	Machines []netip.AddrPort
	Machine  int
}

// Ports is how many ports each machine takes, from its first on.
func (l *Layout) Ports() int { return min(maxTrunks, (l.Hosts-1)/l.machines()+1) }

func (l *Layout) machines() int { return max(1, len(l.Machines)) }

// trunks are the sockets of one machine.
type trunks struct {
	Layout
	net     *Network
	sockets []*socket
	// backlog is how long the last datagram between two hosts of this machine took to be read.
	backlog atomic.Int64
}

var datagrams = sync.Pool{New: func() any { return new([labelBytes + MTU]byte) }}

func openTrunks(n *Network, layout Layout) (*trunks, error) {
	t := &trunks{Layout: layout, net: n}
	for i := range t.Ports() {
		var addr netip.AddrPort
		if len(t.Machines) > 0 {
			addr = t.port(t.Machine, i)
		}
		s, err := bind(addr)
		if err != nil {
			return nil, errors.Join(err, t.close())
		}
		t.sockets = append(t.sockets, s)
		s.read(t.deliver)
	}
	return t, nil
}

func (t *trunks) port(machine, trunk int) netip.AddrPort {
	if len(t.Machines) == 0 {
		return t.sockets[trunk].addr
	}
	first := t.Machines[machine]
	return netip.AddrPortFrom(first.Addr(), first.Port()+uint16(trunk))
}

func (t *trunks) trunkOf(host int) int { return host / t.machines() % len(t.sockets) }

// send drops a packet for an address that no host has, so nothing goes beyond the run's machines.
func (t *trunks) send(payload []byte, from, to netip.AddrPort, delay time.Duration) {
	sender, receiver := HostNumber(from), HostNumber(to)
	if receiver < 0 || receiver >= t.Hosts {
		return
	}
	buf := datagrams.Get().(*[labelBytes + MTU]byte)
	defer datagrams.Put(buf)
	datagram := buf[:0]
	for _, field := range [...]uint32{uint32(sender), uint32(receiver), micros(delay), micros(t.net.now())} {
		datagram = binary.BigEndian.AppendUint32(datagram, field)
	}
	port := t.port(receiver%t.machines(), t.trunkOf(receiver))
	_, _ = t.sockets[t.trunkOf(sender)].udp.WriteToUDPAddrPort(append(datagram, payload...), port) // a failed send is a lost packet
}

func (t *trunks) deliver(datagram []byte, _ netip.AddrPort) {
	if len(datagram) < labelBytes {
		return
	}
	field := func(i int) uint32 { return binary.BigEndian.Uint32(datagram[4*i:]) }
	sender, receiver := int(field(0)), int(field(1))
	if sender%t.machines() == t.Machine {
		t.backlog.Store(int64(time.Duration(micros(t.net.now())-field(3)) * time.Microsecond))
	}
	// The sender may be on another machine, which knows nothing of our cuts.
	from := PrivateAddr(sender)
	if h, open := t.net.route(from, PrivateAddr(receiver)); open && h != nil {
		h.receive(datagram[labelBytes:], from, time.Duration(field(2))*time.Microsecond)
	}
}

func micros(d time.Duration) uint32 { return uint32(d / time.Microsecond) }

func (t *trunks) close() error {
	var errs []error
	for _, s := range t.sockets {
		errs = append(errs, s.close())
	}
	return errors.Join(errs...)
}

// HostNumber undoes PrivateAddr. It is negative for any other address.
func HostNumber(addr netip.AddrPort) int {
	ip := addr.Addr().As16()
	if i := int(ip[13])<<16 | int(ip[14])<<8 | int(ip[15]); PrivateAddr(i-1) == addr {
		return i - 1
	}
	return -1
}

package simnet

import (
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// maxTrunks is how many sockets a machine's hosts share. So a run of any size fits any limit on open files.
const maxTrunks = 64

// Layout says where the hosts of a network on sockets are. Host i has the address PrivateAddr(i).
type Layout struct {
	Hosts int
	Deal  Deal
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
	// Each machine has so many lanes of bundles that a few readers need not feed all of its cores.
	bundles []bundle
	lanes   int
	flows   []flow // by machine
	closed  chan struct{}
	flusher sync.WaitGroup
}

var datagrams = sync.Pool{New: func() any { return new([labelBytes + MTU + stampBytes]byte) }}

func openTrunks(n *Network, layout Layout) (*trunks, error) {
	t := &trunks{Layout: layout, net: n, flows: make([]flow, layout.machines()), closed: make(chan struct{})}
	t.lanes = max(1, min(t.Ports(), runtime.GOMAXPROCS(0)/2)/t.machines())
	t.bundles = make([]bundle, t.machines()*t.lanes)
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
	t.flusher.Go(t.flushUntilClosed)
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
// The receiver holds a packet once for both links, which halves the timers and needs no common clock.
func (t *trunks) send(payload []byte, from, to netip.AddrPort, way transit) {
	sender, receiver := HostNumber(from), HostNumber(to)
	if receiver < 0 || receiver >= t.Hosts {
		return
	}
	l := label{sender: uint32(sender), receiver: uint32(receiver), sent: micros(t.net.now())}
	l.delay, l.sending = micros(way.delay), micros(way.sending)
	machine := t.Deal.MachineOf(receiver)
	if way.delay > bundleWait {
		t.join(machine, l, payload)
		return
	}
	buf := datagrams.Get().(*[labelBytes + MTU + stampBytes]byte)
	defer datagrams.Put(buf)
	t.write(appendPacket(buf[:0], l, payload), t.trunkOf(sender), machine, t.trunkOf(receiver))
}

func (t *trunks) write(packets []byte, trunk, machine, theirTrunk int) {
	s := stamp{machine: uint32(t.Machine), number: t.flows[machine].sent.Add(1), left: micros(t.net.now())}
	_, _ = t.sockets[trunk].udp.WriteToUDPAddrPort(s.append(packets), t.port(machine, theirTrunk)) // failing is a loss
}

func (t *trunks) deliver(datagram []byte, _ netip.AddrPort) {
	s, ok := stampOf(datagram)
	if !ok || s.machine >= uint32(len(t.flows)) {
		return
	}
	if t.flows[s.machine].receive(s); int(s.machine) == t.Machine {
		t.backlog.Store(int64(time.Duration(micros(t.net.now())-s.left) * time.Microsecond))
	}
	eachPacket(datagram, func(l label, payload []byte, delay time.Duration) {
		if l.receiver == nobody {
			t.net.deliverWhisper(payload)
			return
		}
		// The sender may be on another machine, which knows nothing of our cuts.
		from := PrivateAddr(int(l.sender))
		if h, open := t.net.route(from, PrivateAddr(int(l.receiver))); open && h != nil {
			h.receive(payload, from, transit{delay, time.Duration(l.sending) * time.Microsecond})
		}
	})
}

func micros(d time.Duration) uint32 { return uint32(d / time.Microsecond) }

func (t *trunks) close() error {
	close(t.closed)
	t.flusher.Wait()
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

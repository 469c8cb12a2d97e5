package simnet

import (
	"errors"
	"net/netip"
	"sync"
)

// Relay puts unmodified processes on shaped links. Each host gets a loopback
// socket that stands for it: what a process sends there passes through the
// network's model, and reaches the host's process from the sender's own such
// socket. So the processes only ever see each other's Host.Addr.
type Relay struct {
	net   *Network
	pumps sync.WaitGroup

	mu      sync.RWMutex
	fronts  map[netip.AddrPort]*socket // by Host.Addr
	senders map[netip.AddrPort]*Host   // by the address that the process listens on; nil once it is unplugged

	guests sync.Mutex // held while one is added, and from Close on
}

// NewRelay returns a relay that shapes with n, a network in memory, and owns it.
func NewRelay(n *Network) *Relay {
	return &Relay{net: n, fronts: map[netip.AddrPort]*socket{}, senders: map[netip.AddrPort]*Host{}}
}

// Add adds a host at a free loopback address.
func (r *Relay) Add(link Link) (*Host, error) {
	front, err := bind(netip.AddrPort{})
	if err != nil {
		return nil, err
	}
	addr := front.addr
	r.mu.Lock()
	r.fronts[addr] = front
	r.mu.Unlock()
	front.read(func(payload []byte, from netip.AddrPort) {
		r.mu.RLock()
		sender, known := r.senders[from]
		r.mu.RUnlock()
		if !known {
			sender = r.addGuest(from)
		}
		if sender != nil {
			sender.send(payload, addr)
		}
	})
	return r.net.AddAt(addr, link)
}

// addGuest gives a host of its own to a further port that a process has opened. Peers knock from those
// to test each other, and would find each other unreachable if the knocks were lost.
func (r *Relay) addGuest(private netip.AddrPort) *Host {
	if !r.guests.TryLock() {
		return nil // a lost packet, which will be sent again
	}
	defer r.guests.Unlock()
	h, err := r.Add(Link{})
	if err != nil {
		return nil
	}
	r.Attach(h, private)
	return h
}

// Attach connects the process that listens on private to h, until h is unplugged.
func (r *Relay) Attach(h *Host, private netip.AddrPort) {
	conn := h.Listen()
	r.mu.Lock()
	r.senders[private] = h
	r.mu.Unlock()
	r.pumps.Go(func() {
		r.pump(conn, private)
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.senders[private] == h {
			r.senders[private] = nil
		}
	})
}

func (r *Relay) pump(conn *Conn, private netip.AddrPort) {
	buf := make([]byte, MTU)
	for {
		n, from, err := conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		r.mu.RLock()
		front := r.fronts[from]
		r.mu.RUnlock()
		_, _ = front.udp.WriteToUDPAddrPort(buf[:n], private) // a failed send is a lost packet
	}
}

// Close closes the network and the relay's sockets.
func (r *Relay) Close() error {
	r.guests.Lock()
	errs := []error{r.net.Close()}
	r.pumps.Wait()
	for _, front := range r.fronts {
		errs = append(errs, front.close())
	}
	return errors.Join(errs...)
}

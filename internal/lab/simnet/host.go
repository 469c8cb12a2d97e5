package simnet

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// State says whether a host's device is running.
type State uint8

// While a host is not Awake, its reads and writes block.
const (
	Awake  State = iota
	Frozen       // packets for it are held, as in a stopped process's socket buffer
	Asleep       // packets for it are lost
)

// Drops counts the packets that a host's link discarded, by cause.
type Drops struct {
	Lost, Oversize, Cut, QueueFull, NAT int64
}

// Host is one device with one address. It outlives the connections that a peer
// opens on it, as a machine outlives a process.
type Host struct {
	net  *Network
	addr netip.AddrPort

	mu       sync.Mutex // guards the fields below and those of the host's Conns
	link     Link
	rng      *rand.Rand
	state    State
	conn     *Conn // nil while nothing listens
	up, down pipe
	sentTo   map[netip.AddrPort]time.Duration // the NAT's table
	pruneAt  time.Duration
	meter    meter
	received int64
	drops    Drops
	late     Lateness
	sending  time.Duration // of the last packet read
}

// Addr is the address at which other hosts reach this one.
func (h *Host) Addr() netip.AddrPort { return h.addr }

// Link returns the host's link.
func (h *Host) Link() Link {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.link
}

// SetLink changes the host's link for the packets that follow.
func (h *Host) SetLink(link Link) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.link = link
}

// SetState freezes the host, puts it to sleep or wakes it.
func (h *Host) SetState(state State) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c := h.conn; c != nil {
		now := h.net.now()
		if h.state == Asleep {
			c.discardUntil(now)
		}
		c.setPaused(state != Awake)
	}
	h.state = state
}

// Listen opens the host's connection, closing any earlier one.
func (h *Host) Listen() *Conn {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.conn != nil {
		h.conn.closeLocked()
	}
	h.conn = newConn(h)
	h.conn.setPaused(h.state != Awake)
	return h.conn
}

// Unplug closes the host's connection, if any, so that its peer can send no
// farewell.
func (h *Host) Unplug() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.conn != nil {
		h.conn.closeLocked()
	}
}

// Drops returns the host's counts of discarded packets.
func (h *Host) Drops() Drops {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.drops
}

// Received is the bytes that have crossed the host's downlink, headers included.
func (h *Host) Received() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.received
}

// Backlog is how long a packet that was sent now would wait for the uplink.
func (h *Host) Backlog() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(0, h.up.freeAt-h.net.now())
}

// LastSending is how long the last packet that was read spent on two links and in their queues, delays aside.
func (h *Host) LastSending() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.sending
}

// transit is a packet's time on its sender's link. Sending is the part of the delay that bytes cause.
type transit struct{ delay, sending time.Duration }

// send passes a payload through the host's uplink and on to its destination.
func (h *Host) send(payload []byte, to netip.AddrPort) {
	dest, open := h.net.route(h.addr, to)
	transits, copies := h.depart(len(payload), to, open)
	for _, way := range transits[:copies] {
		if t := h.net.trunks; t != nil {
			t.send(payload, h.addr, to, way)
		} else if dest != nil {
			dest.receive(payload, h.addr, way)
		}
	}
}

// depart decides how many copies of a packet get out, and how long each takes
// to cross the uplink.
func (h *Host) depart(size int, to netip.AddrPort, open bool) (transits [2]transit, copies int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, link := h.net.now(), &h.link
	h.meter.add(now, int64(size+HeaderBytes))
	if size+HeaderBytes > MTU {
		h.drops.Oversize++
		return transits, 0
	}
	occupies := wireTime(size, link.UpBitsPerSecond)
	start, ok := h.up.book(now, occupies, link.queue())
	if !ok {
		h.drops.QueueFull++
		return transits, 0
	}
	if link.NAT {
		h.openNAT(now, to)
	}
	switch {
	case !open:
		h.drops.Cut++
		return transits, 0
	case h.chance(link.Loss):
		h.drops.Lost++
		return transits, 0
	}
	sending := start - now + occupies
	transits[0] = transit{sending + link.Delay, sending}
	if h.chance(link.Reorder) {
		transits[0].delay += time.Duration(h.rng.Int64N(int64(maxReorder)))
	}
	if !h.chance(link.Duplicate) {
		return transits, 1
	}
	transits[1] = transit{transits[0].delay + time.Duration(h.rng.Int64N(int64(maxReorder))), sending}
	return transits, 2
}

func (h *Host) chance(p float64) bool { return p > 0 && h.rng.Float64() < p }

func (h *Host) natMemory() time.Duration { return cmp.Or(h.link.NATMemory, NATMemory) }

func (h *Host) openNAT(now time.Duration, to netip.AddrPort) {
	if h.sentTo == nil {
		h.sentTo = map[netip.AddrPort]time.Duration{}
	}
	if now >= h.pruneAt {
		maps.DeleteFunc(h.sentTo, func(_ netip.AddrPort, at time.Duration) bool { return now-at > h.natMemory() })
		h.pruneAt = now + NATMemory
	}
	h.sentTo[to] = now
}

// receive takes a packet that is still on its sender's link.
func (h *Host) receive(payload []byte, from netip.AddrPort, way transit) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.conn == nil {
		return
	}
	now := h.net.now()
	if h.state == Asleep {
		h.conn.discardUntil(now)
	}
	down := wireTime(len(payload), h.link.DownBitsPerSecond)
	at := now + way.delay + h.link.Delay + down
	p := packet{at: at, sending: way.sending + down, from: from, payload: slices.Clone(payload)}
	if t := h.net.trunks; t != nil {
		p.late = time.Duration(t.backlog.Load())
		h.late.Sum += p.late // at once, since a slowed clock is steered by it
	}
	h.conn.enqueue(p, now)
}

// admit passes an arrived packet through the NAT and the downlink's queue, and
// returns when the reader may have it.
func (h *Host) admit(p *packet) (time.Duration, bool) {
	if h.link.NAT {
		if at, ok := h.sentTo[p.from]; !ok || p.at-at > h.natMemory() {
			h.drops.NAT++
			return 0, false
		}
	}
	at, ok := h.down.book(p.at, wireTime(len(p.payload), h.link.DownBitsPerSecond), h.link.queue())
	if !ok {
		h.drops.QueueFull++
		return 0, false
	}
	h.received += int64(len(p.payload) + HeaderBytes)
	p.sending += at - p.at
	return at, true
}

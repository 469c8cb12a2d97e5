package simnet

import (
	"container/heap"
	"math"
	"net"
	"net/netip"
	"os"
	"time"
)

const (
	// A host that does not read keeps at most this many bytes of packets: a
	// usual socket buffer while paused, and room for those in flight otherwise.
	pausedBuffer = 208 << 10
	awakeBuffer  = 4 << 20

	never = time.Duration(math.MaxInt64)
)

// Conn is a peer's packet connection. Packets in flight wait in the receiver's
// heap, and its reader sleeps on one timer set to the earliest, so a packet
// costs one wake-up and no goroutine.
type Conn struct {
	host   *Host
	timer  *time.Timer
	ticked chan struct{} // if the network ticks, the reader waits on this alone, and the timer feeds it

	// Guarded by host.mu.
	inbox    inbox
	bytes    int
	arrivals uint64
	wakeAt   time.Duration // what the timer is set to
	tickAt   time.Duration // the last tick booked
	deadline time.Duration
	resumed  chan struct{} // nil unless paused; closed when the pause ends
	awakeAt  time.Duration // when the last pause ended
	wokenAt  time.Duration // when a reader last came back from waiting
	closed   bool
}

type packet struct {
	at       time.Duration
	late     time.Duration // its wait in a socket
	sending  time.Duration // its time on two links and in their queues
	order    uint64        // keeps packets that arrive together in order
	admitted bool
	from     netip.AddrPort
	payload  []byte
}

func newConn(h *Host) *Conn {
	c := &Conn{host: h, ticked: make(chan struct{}, 1), wakeAt: never, deadline: never}
	if h.net.ticks == nil {
		c.timer = time.NewTimer(time.Hour)
	} else {
		c.timer = time.AfterFunc(time.Hour, c.tick)
	}
	c.timer.Stop()
	return c
}

// Host returns the host that the connection is on.
func (c *Conn) Host() *Host { return c.host }

// LocalAddr returns the host's address as a *net.UDPAddr.
func (c *Conn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(c.host.addr) }

// WriteToUDPAddrPort sends a packet. As with UDP, a drop is not an error.
func (c *Conn) WriteToUDPAddrPort(payload []byte, to netip.AddrPort) (int, error) {
	if !c.WaitAwake() {
		return 0, net.ErrClosed
	}
	c.host.send(payload, unmap(to))
	return len(payload), nil
}

// WaitAwake blocks while the host is paused. It reports false once the
// connection is closed.
func (c *Conn) WaitAwake() bool {
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	c.waitAwakeLocked()
	return !c.closed
}

func (c *Conn) waitAwakeLocked() {
	for c.resumed != nil {
		resumed := c.resumed
		c.host.mu.Unlock()
		<-resumed
		c.host.mu.Lock()
	}
}

// ReadFromUDPAddrPort waits for the next packet.
func (c *Conn) ReadFromUDPAddrPort(buf []byte) (int, netip.AddrPort, error) {
	h := c.host
	h.mu.Lock()
	defer h.mu.Unlock()
	for waited := false; ; waited = true {
		c.waitAwakeLocked()
		now := h.net.now()
		if waited {
			c.wokenAt = now
		}
		if c.closed || now >= c.deadline {
			c.wakeBy(now, now) // any other reader must leave too
			if c.closed {
				return 0, netip.AddrPort{}, net.ErrClosed
			}
			return 0, netip.AddrPort{}, os.ErrDeadlineExceeded
		}
		p, ok := c.takeDue(now)
		if len(c.inbox) > 0 {
			c.wakeForPacket(c.inbox[0].at, now)
		}
		if ok {
			h.late.add(p.late, max(0, c.wokenAt-max(p.at, c.awakeAt)))
			h.sending = p.sending
			return copy(buf, p.payload), p.from, nil
		}
		c.wakeBy(c.deadline, now)
		h.mu.Unlock()
		if h.net.ticks == nil {
			<-c.timer.C
		} else {
			<-c.ticked
		}
		if h.mu.Lock(); c.wakeAt != never && c.wakeAt <= h.net.now() {
			c.wakeAt = never
		}
	}
}

// SetReadDeadline makes reads fail from t on. The zero time means never.
func (c *Conn) SetReadDeadline(t time.Time) error {
	h := c.host
	h.mu.Lock()
	defer h.mu.Unlock()
	c.deadline = never
	if !t.IsZero() {
		c.deadline = max(0, t.Sub(h.net.start))
		c.wakeBy(c.deadline, h.net.now())
	}
	return nil
}

// Close ends the connection and discards what it had not read.
func (c *Conn) Close() error {
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	c.closeLocked()
	return nil
}

func (c *Conn) closeLocked() {
	if c.closed {
		return
	}
	c.closed, c.inbox, c.host.conn = true, nil, nil
	c.setPaused(false)
	now := c.host.net.now()
	c.wakeBy(now, now)
}

func (c *Conn) setPaused(paused bool) {
	if paused && c.resumed == nil {
		c.resumed = make(chan struct{})
	} else if !paused && c.resumed != nil {
		close(c.resumed)
		c.resumed, c.awakeAt = nil, c.host.net.now()
	}
}

// wakeBy makes sure that a reader wakes no later than at.
func (c *Conn) wakeBy(at, now time.Duration) {
	if at < c.wakeAt {
		c.wakeAt = at
		c.timer.Reset(at - now)
	}
}

// wakeForPacket makes sure that a reader wakes for a packet that is due at the given time.
func (c *Conn) wakeForPacket(at, now time.Duration) {
	ticks := c.host.net.ticks
	if ticks == nil {
		c.wakeBy(at, now)
	} else if at = ticks.next(at); at <= now {
		c.tick()
	} else if c.tickAt <= now || at < c.tickAt {
		c.tickAt = at
		ticks.book(c, at, now)
	}
}

func (c *Conn) tick() {
	select {
	case c.ticked <- struct{}{}:
	default:
	}
}

func (c *Conn) enqueue(p packet, now time.Duration) {
	limit := awakeBuffer
	if c.resumed != nil {
		limit = pausedBuffer
	}
	if c.bytes > limit {
		c.host.drops.QueueFull++
		return
	}
	c.arrivals++
	p.order = c.arrivals
	c.bytes += len(p.payload) + HeaderBytes
	heap.Push(&c.inbox, &p)
	c.wakeForPacket(p.at, now)
}

// takeDue removes the first packet that the reader may have by now.
func (c *Conn) takeDue(now time.Duration) (*packet, bool) {
	for len(c.inbox) > 0 && c.inbox[0].at <= now {
		p := c.inbox[0]
		if !p.admitted {
			if p.at, p.admitted = c.host.admit(p); p.admitted && p.at > now {
				heap.Fix(&c.inbox, 0)
				continue
			}
		}
		c.removeFirst()
		if p.admitted {
			return p, true
		}
	}
	return nil, false
}

func (c *Conn) discardUntil(now time.Duration) {
	for len(c.inbox) > 0 && c.inbox[0].at <= now {
		c.removeFirst()
	}
}

func (c *Conn) removeFirst() {
	c.bytes -= len(c.inbox[0].payload) + HeaderBytes
	heap.Pop(&c.inbox)
}

func unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// inbox is a heap of packets, earliest first.
type inbox []*packet

func (q inbox) Len() int      { return len(q) }
func (q inbox) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q inbox) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}
func (q *inbox) Push(p any) { *q = append(*q, p.(*packet)) }
func (q *inbox) Pop() any {
	last := len(*q) - 1
	p := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return p
}

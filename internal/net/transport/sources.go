package transport

import (
	"hash/maphash"
	"net/netip"
	"time"
)

// Limits on public-key work for senders that have proved nothing, in operations a second.
// Each allows a burst of half a second's worth. An address gets far more than a socket
// because many peers may share it.
const (
	workPerSocket  = 50
	workPerAddress = 1000
	workOverall    = 2000 // about a tenth of a core
	workBurst      = 500 * time.Millisecond
)

// pacer is a token bucket in one word: the moment at which it will be full again.
type pacer time.Duration

// owed is how long the bucket needs to fill.
func (p *pacer) owed(now time.Duration) time.Duration { return max(time.Duration(*p)-now, 0) }

// spend takes cost out, running up a debt of at most limit.
func (p *pacer) spend(now, cost, limit time.Duration) {
	*p = pacer(now + min(p.owed(now)+cost, limit))
}

// workLimiter rations key agreements and signatures. Sources share a fixed number of buckets
// by a secret hash, so that forged addresses cannot make it grow.
type workLimiter struct {
	seed      maphash.Seed
	sockets   [128]pacer
	addresses [32]pacer
	overall   pacer
}

func (l *workLimiter) allow(from netip.AddrPort, now time.Duration) bool {
	socket := &l.sockets[maphash.Comparable(l.seed, from)%uint64(len(l.sockets))]
	host := &l.addresses[maphash.Comparable(l.seed, HostOf(from))%uint64(len(l.addresses))]
	if max(socket.owed(now), host.owed(now), l.overall.owed(now)) >= workBurst {
		return false
	}
	socket.spend(now, time.Second/workPerSocket, time.Second)
	host.spend(now, time.Second/workPerAddress, time.Second)
	l.overall.spend(now, time.Second/workOverall, time.Second)
	return true
}

const (
	// destinationSpan is the five minutes for which RFC 4787 recommends that a NAT keep a mapping.
	destinationSpan = 5 * time.Minute
	maxDestinations = 16384 // in each generation
)

// destinations remembers, by hash, where we sent in this span of time and the one before.
type destinations struct {
	seed              maphash.Seed
	generation        int64
	current, previous map[uint32]struct{}
}

func (d *destinations) key(addr netip.AddrPort) uint32 {
	return uint32(maphash.Comparable(d.seed, addr))
}

func (d *destinations) rotate(now time.Duration) {
	switch generation := int64(now / destinationSpan); generation - d.generation {
	case 0:
	case 1:
		d.generation, d.previous, d.current = generation, d.current, nil
	default:
		d.generation, d.previous, d.current = generation, nil, nil
	}
}

func (d *destinations) add(addr netip.AddrPort, now time.Duration) {
	d.rotate(now)
	if d.current == nil {
		d.current = make(map[uint32]struct{})
	}
	if len(d.current) < maxDestinations {
		d.current[d.key(addr)] = struct{}{}
	}
}

func (d *destinations) mayContain(addr netip.AddrPort, now time.Duration) bool {
	d.rotate(now)
	_, current := d.current[d.key(addr)]
	_, previous := d.previous[d.key(addr)]
	return current || previous || max(len(d.current), len(d.previous)) == maxDestinations
}

// SentTo reports whether we sent anything to addr in the last five to ten minutes. When it
// cannot tell it says true, so a request from an address for which it says false shows that
// strangers can reach us. A handler may ask before it replies.
func (e *Endpoint) SentTo(addr netip.AddrPort) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.destinations.mayContain(unmap(addr), e.now())
}

// StrangerCame reports whether a request has come within d from an address for which SentTo said false.
func (e *Endpoint) StrangerCame(d time.Duration) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.strangerAt != 0 && e.now()-e.strangerAt <= d
}

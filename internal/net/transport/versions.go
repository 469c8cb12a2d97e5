package transport

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"time"
)

// Only hellos and welcomes cross versions. Their prefix never changes, and a welcome holds the greeting
// verbatim. So a peer that seems to be of another version or network is sent one hello, and its welcome settles it.
const (
	probeEvery = 5 * time.Second
	// versionMemory is how long another version is reported after it was last met, and the time between log lines.
	versionMemory = time.Minute
)

// ErrVersion means that a peer speaks another version of the protocol.
var ErrVersion = errors.New("transport: peer speaks another protocol version")

// VersionError is an ErrVersion that names the peer and its version.
type VersionError struct {
	Addr    netip.AddrPort
	Version uint8
}

func (e *VersionError) Error() string {
	return fmt.Sprintf("the peer at %v speaks wire version %d, and this one speaks version %d", e.Addr, e.Version, WireVersion)
}

func (e *VersionError) Unwrap() error { return ErrVersion }

// versions is what an Endpoint knows of peers that it cannot understand.
type versions struct {
	answeredAt time.Duration // when anyone last answered a call

	probed   netip.AddrPort
	call     uint64
	probedAt time.Duration

	// foreign is the last peer that was found to be of another network.
	foreign   netip.AddrPort
	foreignAt time.Duration

	met   *VersionError
	metAt time.Duration

	metLoggedAt, helloLoggedAt time.Duration
}

// pace reports whether interval has passed since *last, and then starts it again.
func pace(last *time.Duration, now, interval time.Duration) bool {
	if *last != 0 && now-*last < interval {
		return false
	}
	*last = now
	return true
}

// OtherVersion returns a peer of this network that was lately found to speak another version, or nil.
func (e *Endpoint) OtherVersion() *VersionError {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.now()-e.versions.metAt > versionMemory {
		return nil
	}
	return e.versions.met
}

// receiveOtherVersion acts on a packet that anyone could have made, so it only asks.
func (e *Endpoint) receiveOtherVersion(p packet, from netip.AddrPort, size int) {
	if p.kind != kindHello {
		if e.onOtherNetwork != nil || e.SentTo(from) {
			e.probeCaller(from, size)
		}
		return
	}
	e.mu.Lock()
	news := len(p.header)+len(p.body) == helloBytes && pace(&e.versions.helloLoggedAt, e.now(), versionMemory)
	e.mu.Unlock()
	if news {
		e.log.Info("a peer of another wire version said hello, and was told ours", "peer", from, "theirs", p.version, "ours", WireVersion)
	}
}

// noteUnreadCall follows up a call that did not open. A closed peer must not answer it, and so takes it at its word.
func (e *Endpoint) noteUnreadCall(from netip.AddrPort, size int) {
	if e.keys.secret != nil {
		e.onOtherNetwork(from)
	} else {
		e.probeCaller(from, size)
	}
}

// probeCaller follows up a call that could not be read, with no more than its size has earned.
// Probes are few, so a caller that has just answered one leaves the next to another.
func (e *Endpoint) probeCaller(from netip.AddrPort, size int) {
	e.mu.Lock()
	last := e.versions.foreign
	same := from == last || e.oneCaller != nil && e.oneCaller(from, last)
	known := same && e.now()-e.versions.foreignAt < versionMemory
	e.mu.Unlock()
	if !known && amplification*size >= wireBytes(helloBytes, from) {
		if hello := e.probe(from); hello != nil {
			e.sendHello(hello, from)
		}
	}
}

// noteNetwork learns from the welcome that answers a probe.
func (e *Endpoint) noteNetwork(welcome packet, from netip.AddrPort) {
	if e.onOtherNetwork != nil && !bytes.Contains(welcome.body, e.greeting) {
		e.mu.Lock()
		e.versions.foreign, e.versions.foreignAt = from, e.now()
		e.mu.Unlock()
		e.onOtherNetwork(from)
	}
}

// probeIfDeaf follows up an unanswered call when nobody else answers either. Peers ignore calls of another version.
func (e *Endpoint) probeIfDeaf(c *call) {
	e.mu.Lock()
	deaf := c.rounds > 1 && c.within == nil && e.now()-e.versions.answeredAt > probeEvery
	e.mu.Unlock()
	if !deaf {
		return
	}
	if hello := e.probe(c.to); hello != nil {
		sendBothWays(hello, c.to, e.sendHello)
	}
}

// probe returns the hello to send to addr, or nil if it is too soon for another.
func (e *Endpoint) probe(addr netip.AddrPort) []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	v := &e.versions
	if !pace(&v.probedAt, e.now(), probeEvery) {
		return nil
	}
	v.probed, v.call = addr, randomCallID()
	return e.keys.secret.hello(v.call)
}

// noteVersion learns from a welcome that answers a hello of ours.
func (e *Endpoint) noteVersion(welcome packet, from netip.AddrPort) {
	if welcome.version == WireVersion || !bytes.Contains(welcome.body, e.greeting) {
		return
	}
	e.mu.Lock()
	v := &e.versions
	v.met, v.metAt = &VersionError{Addr: from, Version: welcome.version}, e.now()
	news := pace(&v.metLoggedAt, e.now(), versionMemory)
	e.mu.Unlock()
	if news {
		e.log.Warn("a peer of this network speaks another wire version; upgrade the older one", "peer", from, "theirs", welcome.version, "ours", WireVersion)
	}
}

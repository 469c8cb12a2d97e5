package reach

import (
	"net/netip"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// sighting is where others have seen the peer since one last saw it at its own address.
type sighting struct {
	addr      netip.AddrPort // the latest
	by        peerid.ID
	seconded  bool // two have seen it elsewhere; they need not agree, since some NATs give each partner another port
	confirmed bool // two agree, so it is not one liar's proxy
}

func (s *sighting) forget(own netip.AddrPort) {
	if s.addr == own {
		*s = sighting{}
	}
}

// Advertise tells the judge where the operator says that the peer is reached. With an unset IP, only the
// port is known. It reports whether that has made a round due.
func (j *Judge) Advertise(addr netip.AddrPort, now time.Duration) bool {
	news := addr != j.advertised && (addr != j.addr || !j.verdict.Stores())
	if j.advertised = addr; news {
		j.due, j.pause = min(j.due, now), 0
	}
	return news
}

// Forward is Advertise for a port that a router has mapped, wherever the peer is seen. Zero says that none has.
func (j *Judge) Forward(port uint16, now time.Duration) bool {
	if seen := j.sighting.addr; seen.IsValid() && port != 0 {
		j.sighting.addr = netip.AddrPortFrom(seen.Addr(), port)
		j.sighting.forget(j.addr)
	}
	return j.Advertise(netip.AddrPortFrom(netip.Addr{}, port), now)
}

// Observe notes where a peer saw a request come from. sole says that there is nobody else to ask.
// It reports whether that has made a round due.
func (j *Judge) Observe(by peerid.ID, addr netip.AddrPort, sole bool, now time.Duration) (due bool) {
	if port := j.advertised.Port(); port != 0 {
		addr = netip.AddrPortFrom(addr.Addr(), port) // a forwarded port outlasts the router's address
	}
	if addr == j.addr && j.verdict.Stores() {
		j.sighting, j.remembered = sighting{}, false
		return false
	}
	last := j.sighting
	second := j.verdict.Stores() && last.addr.IsValid() && (by != last.by || sole)
	next := sighting{addr, by, last.seconded || second, addr == last.addr && (last.confirmed || second)}
	j.sighting = next
	if due = next.seconded && !last.seconded || next.confirmed && !last.confirmed; due {
		j.due, j.pause = min(j.due, now), 0
	}
	return due
}

// MayBeAstray reports whether a restarted peer has been seen only elsewhere, and no knock has reached it yet.
func (j *Judge) MayBeAstray() bool { return j.remembered && j.sighting.addr.IsValid() }

// Astray is MayBeAstray on the word of two peers.
func (j *Judge) Astray() bool { return j.remembered && j.sighting.seconded }

// candidates lists the addresses that the peer might have, the one that it would rather have first.
func (j *Judge) candidates() (addrs []netip.AddrPort) {
	add := func(addr netip.AddrPort, worthTrying bool) {
		if worthTrying && addr.IsValid() && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	stores, seen := j.verdict.Stores(), j.sighting
	switch {
	case j.advertised.Port() != 0:
		add(j.advertised, true)
		add(j.addr, stores && (j.addr.Port() == j.advertised.Port() || len(addrs) == 0))
		// A LAN may not reach its own public address.
		add(j.addr, j.advertised.IsValid() && !j.advertised.Addr().IsPrivate() && j.addr.Addr().IsPrivate())
		add(seen.addr, !stores || seen.confirmed && j.failures > 0)
	case stores:
		// A host with several addresses is seen at one and then another, and keeps the one that it has while that works.
		add(j.addr, true)
		add(seen.addr, seen.confirmed)
	}
	if len(addrs) == 0 {
		return []netip.AddrPort{{}}
	}
	return addrs
}

package transport

import (
	"context"
	"net/netip"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/opcode"
)

// Meter lets a simulation account for an endpoint's calls.
type Meter interface {
	// Calling is told of each call to another peer, and ended of its outcome and of how often the caller sent.
	Calling(ctx context.Context, code uint8, class Class, to peerid.Peer) (ended func(sends int, err error))
	// Serving is told of each request from another peer, and returns the context for its handler.
	Serving(ctx context.Context, from netip.AddrPort) context.Context
	// Sent is told of each sealed datagram. Its size includes the headers of IP and UDP.
	Sent(code uint8, class Class, to netip.AddrPort, isReply bool, size int)
}

// Cold is told of each call, made or served, before it begins. It may forget the key, token and round
// trip of that peer and of others, as a larger network would. It runs under the endpoint's lock.
type Cold func(peer peerid.ID, forget func(peerid.ID))

// chargeIfCold makes the agreement that a kept secret has spared, if only a small network would have kept it.
func (e *Endpoint) chargeIfCold(peer peerid.ID, code uint8, wasKept bool) {
	if e.cold != nil && wasKept && !opcode.Recurs(code) {
		_, _ = e.keys.newSession(peer)
	}
}

// coldSession is the session s that a packet claims, unless e.cold forgets it. The caller holds e.mu.
func (e *Endpoint) coldSession(p packet, s *session) *session {
	var id peerid.ID
	switch {
	case p.kind == kindKeyed:
		id = peerid.ID(p.sender)
	case s == nil:
		return nil
	default:
		id = s.id
	}
	if e.exchanges.byKey[exchangeKey{id, p.call}] == nil {
		e.cold(id, func(other peerid.ID) {
			if other != id || p.kind == kindKeyed { // a caller that sends a hint has reason to
				e.sessions.forget(other)
			}
		})
	}
	return e.sessions.find(id)
}

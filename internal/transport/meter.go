package transport

import (
	"context"
	"net/netip"
)

// Meter lets a simulation account for an endpoint's calls.
type Meter interface {
	// Calling is told of each call to another peer, and ended of its outcome and of how often the caller sent.
	Calling(ctx context.Context, code uint8, class Class, to Peer) (ended func(sends int, err error))
	// Sent is told of each sealed datagram. Its size includes the headers of IP and UDP.
	Sent(code uint8, class Class, to netip.AddrPort, isReply bool, size int)
}

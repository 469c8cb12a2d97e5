package gateway

import (
	"net"
	"net/http"
	"slices"
	"sync"
)

const (
	// maxConnections leaves the host's own peer its file descriptors.
	maxConnections     = 512
	maxConnectionsEach = 32
)

// connections keeps the open ones within their limits, and has nobody wait for a place.
type connections struct {
	proxies  Proxies
	byCaller tally

	mu   sync.Mutex
	open map[net.Conn]bool
	idle []net.Conn // those with no request under way, the longest first
}

func newConnections(proxies Proxies) *connections {
	return &connections{proxies: proxies, byCaller: tally{open: map[caller]int{}}, open: map[net.Conn]bool{}}
}

// note closes a connection if there is one too many, in all or for a caller. A proxy's are for many callers.
func (c *connections) note(conn net.Conn, state http.ConnState) {
	switch addr := hostOf(conn.RemoteAddr().String()); {
	case c.proxies.has(addr):
	case state == http.StateNew && c.byCaller.add(callerAt(addr), 1) > maxConnectionsEach:
		_ = conn.Close()
		return
	case state == http.StateClosed:
		c.byCaller.add(callerAt(addr), -1)
	}
	if spare := c.spareAfter(conn, state); spare != nil {
		_ = spare.Close()
	}
}

// spareAfter returns the connection that must make room, if any. It is the new one if all others are busy.
func (c *connections) spareAfter(conn net.Conn, state http.ConnState) (spare net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle = slices.DeleteFunc(c.idle, func(other net.Conn) bool { return other == conn })
	switch {
	case state == http.StateClosed:
		delete(c.open, conn)
	case state == http.StateNew, state == http.StateIdle && c.open[conn]:
		c.open[conn], c.idle = true, append(c.idle, conn)
	}
	if len(c.open) > maxConnections {
		spare, c.idle = c.idle[0], c.idle[1:]
		delete(c.open, spare)
	}
	return spare
}

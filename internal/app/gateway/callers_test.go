package gateway

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// admitted counts how many of a flood of requests get in. None of them ends.
func admitted(c *callers, method, target, from string, forwarded ...string) (count int) {
	for range 2 * tokenBurst {
		r := httptest.NewRequest(method, target, nil)
		r.RemoteAddr, r.Header["X-Forwarded-For"] = from, forwarded
		_, _, err := c.admit(r)
		if limited, _ := errors.AsType[*api.RateLimitError](err); limited == nil || limited.RetryAfter <= 0 {
			count++
		}
	}
	return count
}

func TestEachCallerHasItsOwnLimits(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		const get, search = http.MethodGet, "/v1/search?q=storm"
		c := newCallers(nil)
		want := func(what string, got, want int) {
			if got != want {
				t.Errorf("%s: %d got in, want %d", what, got, want)
			}
		}
		want("a burst", admitted(c, get, search, "192.0.2.1:1"), tokenBurst)
		want("another port", admitted(c, get, search, "[::ffff:192.0.2.1]:2"), 0)
		want("a stranger's header", admitted(c, get, search, "192.0.2.1:1", "192.0.2.77"), 0)
		want("the same by a proxy", admitted(c, get, search, "127.0.0.1:1", "192.0.2.78, 192.0.2.1"), 0)
		want("another by a proxy", admitted(c, get, search, "127.0.0.1:1", "192.0.2.1", "192.0.2.2"), tokenBurst)
		want("writes", admitted(c, http.MethodPost, "/v1/writes", "[2001:db8::1]:1"), tokenBurst/writeTokens)
		want("the same subnet", admitted(c, get, search, "[2001:db8::2]:1"), 0)
		want("a thousand authors", admitted(c, get, search+strings.Repeat("a", 70_000), "192.0.2.3:1"), 1)
		want("live searches", admitted(c, get, "/v1/search/live?q=storm", "192.0.2.4:1"), maxStreamsEach)
		time.Sleep(time.Second)
		want("a second later", admitted(c, get, search, "192.0.2.1:1"), tokensPerSecond)
	})
}

type connFrom struct {
	net.Conn
	addr   string
	closed bool
}

func (c *connFrom) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.addr))
}

func (c *connFrom) Close() error {
	c.closed = true
	return nil
}

func TestOneCallerCannotHoldEveryConnection(t *testing.T) {
	c := newConnections(nil)
	stays := func(addr string) bool {
		conn := &connFrom{addr: addr}
		if c.note(conn, http.StateNew); conn.closed {
			c.note(conn, http.StateClosed)
		}
		return !conn.closed
	}
	for i := range 2 * maxConnectionsEach {
		if stays("192.0.2.1:1") != (i < maxConnectionsEach) || !stays("127.0.0.1:1") {
			t.Fatalf("connection %d", i)
		}
	}
	c.note(&connFrom{addr: "192.0.2.1:1"}, http.StateClosed)
	if !stays("192.0.2.1:1") || !stays("192.0.2.2:1") {
		t.Error("no room after one has closed")
	}
}

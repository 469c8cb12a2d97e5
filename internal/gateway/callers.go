package gateway

import (
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/api"
)

// What one caller may do. A page of posts with a profile for each fits in a burst several times.
const (
	tokensPerSecond, tokenBurst = 10, 200
	// writeTokens is for each of a write's two requests. A read takes one.
	writeTokens = 5
	// queryBytesPerToken makes a search pay for the authors that it names, whose shards it reads.
	queryBytesPerToken = 512

	maxStreamsEach     = 4
	maxConnectionsEach = 32
	// maxCallers are remembered. One that is forgotten only gains a burst.
	maxCallers = 8192
)

// caller is an IPv4 address, or the /64 that one IPv6 customer gets.
type caller netip.Prefix

func callerAt(addr netip.Addr) caller {
	addr = addr.Unmap()
	prefix, _ := addr.Prefix(min(addr.BitLen(), 64)) // within bounds
	return caller(prefix)
}

func hostOf(hostPort string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(hostPort) // a TCP connection's address has this form
	return parsed.Addr()
}

// callerOf believes a proxy on this machine, and only in the address that the proxy itself has added.
func callerOf(r *http.Request) caller {
	addr := hostOf(r.RemoteAddr)
	forwarded := strings.Join(r.Header.Values("X-Forwarded-For"), ",")
	last := strings.TrimSpace(forwarded[strings.LastIndex(forwarded, ",")+1:])
	if behind, err := netip.ParseAddr(last); err == nil && addr.IsLoopback() {
		addr = behind
	}
	return callerAt(addr)
}

// tally counts what each caller has open.
type tally struct {
	mu   sync.Mutex
	open map[caller]int
}

// add returns the caller's new count.
func (t *tally) add(who caller, change int) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	count := t.open[who] + change
	if t.open[who] = count; count == 0 {
		delete(t.open, who)
	}
	return count
}

type connections struct{ tally }

func newConnections() *connections { return &connections{tally{open: map[caller]int{}}} }

// note closes a connection that is one too many for its caller. A proxy's are for many callers.
func (c *connections) note(conn net.Conn, state http.ConnState) {
	switch addr := hostOf(conn.RemoteAddr().String()); {
	case addr.IsLoopback():
	case state == http.StateNew && c.add(callerAt(addr), 1) > maxConnectionsEach:
		_ = conn.Close()
	case state == http.StateClosed:
		c.add(callerAt(addr), -1)
	}
}

// callers keeps each within its limits.
type callers struct {
	streams tally

	mu      sync.Mutex
	buckets *simplelru.LRU[caller, *rate.Limiter]
}

func newCallers() *callers {
	buckets, _ := simplelru.NewLRU[caller, *rate.Limiter](maxCallers, nil) // fails only for a size below 1
	return &callers{streams: tally{open: map[caller]int{}}, buckets: buckets}
}

func (c *callers) admit(r *http.Request) (done func(), err error) {
	who := callerOf(r)
	if wait := c.spend(who, costOf(r)); wait > 0 {
		return nil, tooMany("requests", wait)
	}
	if r.URL.Path != "/v1/search/live" {
		return func() {}, nil
	}
	done = func() { c.streams.add(who, -1) }
	if c.streams.add(who, 1) > maxStreamsEach {
		done()
		return nil, tooMany("live searches", time.Second)
	}
	return done, nil
}

func costOf(r *http.Request) int {
	if r.Method == http.MethodPost {
		return writeTokens
	}
	return min(1+len(r.URL.RawQuery)/queryBytesPerToken, tokenBurst)
}

// spend takes the tokens, or else says how long they will take to come.
func (c *callers) spend(who caller, tokens int) (wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	bucket, known := c.buckets.Get(who)
	if !known {
		bucket = rate.NewLimiter(tokensPerSecond, tokenBurst)
		c.buckets.Add(who, bucket)
	}
	now := time.Now()
	reserved := bucket.ReserveN(now, tokens)
	if wait = reserved.DelayFrom(now); wait > 0 {
		reserved.CancelAt(now)
	}
	return wait
}

func tooMany(what string, wait time.Duration) error {
	return api.Errorf(&api.RateLimitError{RetryAfter: wait}, "too many %s from your address; try again shortly", what)
}

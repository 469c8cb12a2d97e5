package gateway

import (
	"context"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/meter"
	"github.com/murmur-search/murmur/internal/data/text"
)

// What one caller may do. A page of posts with a profile for each fits in a burst several times.
const (
	tokensPerSecond, tokenBurst = 10, 200
	// writeTokens is for each of a write's two requests. A read takes one for each meter.ShardCost.
	writeTokens = 5
	// queryBytesPerToken makes a search pay for the authors that it names, which go to every replica.
	queryBytesPerToken = 512

	maxStreamsEach = 4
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

// callers keeps each within its limits.
type callers struct {
	proxies Proxies
	streams tally

	mu         sync.Mutex
	allowances *simplelru.LRU[caller, allowance]
}

func newCallers(proxies Proxies) *callers {
	allowances, _ := simplelru.NewLRU[caller, allowance](maxCallers, nil) // fails only for a size below 1
	return &callers{proxies: proxies, streams: tally{open: map[caller]int{}}, allowances: allowances}
}

type callerKey struct{}

// admit stands before every route. All work in the context that it returns is on the caller's tab.
func (c *callers) admit(r *http.Request) (ctx context.Context, done func(), err error) {
	who, cost := c.proxies.callerOf(r), costOf(r)
	left, wait := c.spend(who, cost)
	if wait > 0 {
		return nil, nil, tooMany("requests", wait)
	}
	ctx = meter.With(context.WithValue(r.Context(), callerKey{}, who), &tab{allowance: left, prepaid: int64(cost)})
	if r.URL.Path != "/v1/search/live" {
		return ctx, func() {}, nil
	}
	done = func() { c.streams.add(who, -1) }
	if c.streams.add(who, 1) > maxStreamsEach {
		done()
		return nil, nil, tooMany("live searches", time.Second)
	}
	return ctx, done, nil
}

// costOf is what a request pays to get in. It counts towards its work.
func costOf(r *http.Request) int {
	if r.Method == http.MethodPost {
		return writeTokens
	}
	return min(max(1+len(r.URL.RawQuery)/queryBytesPerToken, leastShards(r.URL.Query().Get("q"))), tokenBurst)
}

// leastShards counts the shards that a search is sure to read.
func leastShards(query string) int {
	search, _ := text.ParseSearch(query) // the route refuses a bad one
	return max(1, len(search))
}

// spend takes the tokens, or else says how long they will take to come.
func (c *callers) spend(who caller, tokens int) (left allowance, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	left, known := c.allowances.Get(who)
	if !known {
		left = newAllowance()
		c.allowances.Add(who, left)
	}
	if now := time.Now(); !left.tokens.AllowN(now, tokens) {
		lacking := float64(tokens) - left.tokens.TokensAt(now)
		wait = max(time.Duration(lacking/tokensPerSecond*float64(time.Second)), time.Millisecond)
	}
	return left, wait
}

func tooMany(what string, wait time.Duration) error {
	return api.Errorf(&api.RateLimitError{RetryAfter: wait}, "too many %s from your address; try again shortly", what)
}

package gateway

import (
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

// What one caller may do. A page of posts with a profile for each fits in a burst several times.
const (
	tokensPerSecond, tokenBurst = 10, 200
	// writeTokens is for each of a write's two requests. A read takes one for each shard.
	writeTokens = 5
	// authorsPerToken prices the reads of authors' own shards, which are small and come by the hundred.
	authorsPerToken = 5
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

	mu      sync.Mutex
	buckets *simplelru.LRU[caller, *rate.Limiter]
}

func newCallers(proxies Proxies) *callers {
	buckets, _ := simplelru.NewLRU[caller, *rate.Limiter](maxCallers, nil) // fails only for a size below 1
	return &callers{proxies: proxies, streams: tally{open: map[caller]int{}}, buckets: buckets}
}

func (c *callers) admit(r *http.Request) (done func(), err error) {
	who := c.proxies.callerOf(r)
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
	return min(max(1+len(r.URL.RawQuery)/queryBytesPerToken, leastShards(r.URL.Query().Get("q"))), tokenBurst)
}

// leastShards counts the shards that a search is sure to read.
func leastShards(query string) int {
	search, _ := text.ParseSearch(query) // the route refuses a bad one
	return max(1, len(search))
}

// charge takes tokens for work that is done, even those that the caller does not have yet.
func (c *callers) charge(who caller, tokens int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if bucket, known := c.buckets.Get(who); known && tokens > 0 {
		bucket.ReserveN(time.Now(), min(tokens, tokenBurst))
	}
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

package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// A server remembers calls only for a while, and not across a restart. So, as with early data in TLS 1.3
// (RFC 8446, section 8), it runs a new one only if that is dated within the time that it remembers. A caller
// whose clock is wrong is told the server's time, and asks again.

const (
	// maxAhead and maxBehind are how far a call's date may lie from its server's time.
	// An exchange outlives both together, so no call is still fresh when it expires.
	maxAhead  = 3 * time.Second
	maxBehind = exchangeLife - maxAhead - time.Second
)

// datedCall orders the calls of one sender.
type datedCall struct {
	date int64
	id   uint64
}

func (c datedCall) after(other datedCall) bool {
	return cmp.Or(cmp.Compare(c.date, other.date), cmp.Compare(c.id, other.id)) > 0
}

// evictedCalls holds each sender's newest call that was forgotten early for want of room, until that is too old
// to run anyway. It is usually empty, and grows no faster than new senders are let in.
type evictedCalls struct {
	young, old map[peerid.ID]datedCall
	since      time.Duration
}

func (e *evictedCalls) age(now time.Duration) {
	if now-e.since >= exchangeLife {
		e.young, e.old, e.since = nil, e.young, now
	}
}

func (e *evictedCalls) newest(sender peerid.ID) datedCall {
	return cmp.Or(e.young[sender], e.old[sender])
}

func (e *evictedCalls) add(sender peerid.ID, call datedCall) {
	if !call.after(e.newest(sender)) {
		return
	}
	if e.young == nil {
		e.young = map[peerid.ID]datedCall{}
	}
	e.young[sender] = call
}

// Few peers have a fast clock, and each stops dating calls by it at our first answer.
const maxEarlySenders, maxEarlyCalls = 4096, 32

// earlyCalls holds the ids of the calls that came before their dates. Their callers ask again, so a recording must
// not run when its date comes.
type earlyCalls struct {
	bySender *simplelru.LRU[peerid.ID, []uint64]
}

func (e *earlyCalls) has(key exchangeKey) bool {
	if e.bySender == nil {
		return false
	}
	calls, _ := e.bySender.Peek(key.sender)
	return slices.Contains(calls, key.call)
}

func (e *earlyCalls) add(key exchangeKey) {
	if e.bySender == nil {
		e.bySender, _ = simplelru.NewLRU[peerid.ID, []uint64](maxEarlySenders, nil) // fails only for a size below 1
	}
	if calls, _ := e.bySender.Peek(key.sender); !slices.Contains(calls, key.call) {
		e.bySender.Add(key.sender, append(calls[max(len(calls)+1-maxEarlyCalls, 0):], key.call))
	}
}

// remembered is how far behind the clock those dates begin that no earlier run has taken. It is negative just after
// a restart, since the last run took dates that were ahead.
func (e *Endpoint) remembered(running time.Duration) time.Duration {
	if e.restarted {
		running -= maxAhead
	}
	return min(running, maxBehind)
}

// isFresh reports whether a new exchange cannot be a recording of one that has been forgotten or refused.
// It notes an early one.
func (e *Endpoint) isFresh(x *exchange, running time.Duration) bool {
	now := e.clock()
	if x.date > now.Add(maxAhead).UnixMilli() {
		e.exchanges.early.add(x.key)
		return false
	}
	return x.date >= now.Add(-e.remembered(running)).UnixMilli() && !e.exchanges.early.has(x.key) &&
		datedCall{x.date, x.key.call}.after(e.exchanges.evicted.newest(x.key.sender))
}

// freshDate is a date with which a sender's next call would be run.
func (e *Endpoint) freshDate(sender peerid.ID) int64 {
	date := e.clock()
	if least := -e.remembered(e.now()); least > 0 {
		date = date.Add((least + maxAhead) / 2)
	}
	return max(date.UnixMilli(), e.exchanges.evicted.newest(sender).date+1)
}

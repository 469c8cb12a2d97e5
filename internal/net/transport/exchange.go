package transport

import (
	"net/netip"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/upload"
)

const (
	// exchangeLife is how long an idle exchange is kept for resends. A caller that has backed off
	// fully may lose two in a row.
	exchangeLife = 3*maxResendDelay + 2*time.Second
	// maxIdleBytes bounds the partial requests and finished replies that are kept, each
	// counted with exchangeBytes for its bookkeeping.
	maxIdleBytes  = 2 << 20
	exchangeBytes = 400
	// One datagram can claim room for a whole message, so one sender gets only part of it.
	maxPartialBytesPerSender = 8 * MaxMessageBytes

	maxHandlers          = 512
	maxHandlersPerSender = 64
	// Past crowdedHandlers, the rest are kept for Membership and for senders with few running.
	crowdedHandlers = maxHandlers / 2
	fewHandlers     = 4
	upkeepHandlers  = 64
)

type exchangeKey struct {
	sender peerid.ID
	call   uint64
}

type exchangeState uint8

const (
	receiving exchangeState = iota
	handling
	replied
	failed
	silent
)

// exchange is the server's side of a call.
type exchange struct {
	key      exchangeKey
	date     int64
	peer     *session
	state    exchangeState
	code     uint8
	class    Class // as the caller counts it
	priority Class // as we do
	work     upload.Work
	handler  handler
	window   int
	parity   bool
	// addressee, if set, gets the reply as a letter for its box.
	addressee   *session
	box         Box
	postmark    Token
	addresseeAt netip.AddrPort
	earned      int

	local     netip.Addr
	addr      netip.AddrPort
	proven    bool
	credit    int // bytes that addr may still be sent while it is unproven
	wantToken bool
	missed    bool          // a resend began it
	startedAt time.Duration // zero unless the caller's first transmission began it

	request  assembly
	received pieceSet // outlives request
	reply    []byte
	failure  frameType
	owed     pieceSet // of the reply, to send as credit allows
	sent     int      // pieces, resends included
	sizing   sizing
	lacks    int // the first piece that the caller last asked for
	prepaid  int // bytes taken from the budget and not yet sent

	answered []fingerprint // of the packets that drew pieces, so no more of them than sent

	idle      link[exchange] // in no chain while the handler runs
	listed    bool           // in byKey
	idleSince time.Duration
	idleBytes int
}

// exchangeTable holds exchanges in progress, and recent ones so that duplicates do not run
// twice. It expires them as requests arrive, without a timer.
type exchangeTable struct {
	byKey     map[exchangeKey]*exchange
	idle      chain[exchange] // oldest first
	idleBytes int
	evicted   evictedCalls
	early     earlyCalls
	handlers  int
	bySender  map[peerid.ID]int // handlers running
}

func newExchangeTable() exchangeTable {
	return exchangeTable{byKey: make(map[exchangeKey]*exchange), bySender: make(map[peerid.ID]int)}
}

func (t *exchangeTable) list(x *exchange) {
	if !x.listed {
		t.byKey[x.key], x.listed = x, true
	}
}

// park keeps x until it has been idle too long or its room is needed.
func (t *exchangeTable) park(x *exchange, now time.Duration) {
	t.unpark(x)
	t.list(x)
	t.idle.pushBack(&x.idle, x)
	x.idleSince = now
	x.idleBytes = exchangeBytes + len(x.request.message) + len(x.reply)
	t.idleBytes += x.idleBytes
	if x.state == receiving {
		x.peer.partialBytes += x.idleBytes
	}
	t.expire(now)
}

func (t *exchangeTable) unpark(x *exchange) {
	if x.idle.in == nil {
		return
	}
	x.idle.leave()
	t.idleBytes -= x.idleBytes
	if x.state == receiving {
		x.peer.partialBytes -= x.idleBytes
	}
}

func (t *exchangeTable) expire(now time.Duration) {
	t.evicted.age(now)
	for t.idle.length > 0 {
		x := t.idle.first.item
		if t.idleBytes <= maxIdleBytes && now-x.idleSince < exchangeLife {
			return
		}
		t.unpark(x)
		delete(t.byKey, x.key)
		x.listed = false
		if now-x.idleSince < exchangeLife {
			t.evicted.add(x.key.sender, datedCall{x.date, x.key.call})
		}
	}
}

// startHandler claims a place for x's handler, or reports that there is none.
func (t *exchangeTable) startHandler(x *exchange) bool {
	overall, perSender := maxHandlers-upkeepHandlers, maxHandlersPerSender
	if t.handlers >= crowdedHandlers {
		perSender = fewHandlers
	}
	if x.priority == Membership && x.peer.known() {
		overall, perSender = maxHandlers, maxHandlersPerSender+fewHandlers
	}
	if t.handlers >= overall || t.bySender[x.key.sender] >= perSender {
		return false
	}
	t.list(x)
	t.handlers++
	t.bySender[x.key.sender]++
	return true
}

func (t *exchangeTable) endHandler(x *exchange) {
	t.handlers--
	if t.bySender[x.key.sender]--; t.bySender[x.key.sender] == 0 {
		delete(t.bySender, x.key.sender)
	}
}

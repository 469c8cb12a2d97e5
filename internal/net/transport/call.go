package transport

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/upload"
)

const (
	// maxCalls bounds the calls in progress; more fail with ErrBusy.
	maxCalls = 16384
	// maxRestarts is how often a call starts over because the server has forgotten it.
	maxRestarts = 3
)

var errStale = errors.New("transport: call id is stale")

// outgoing is a request to be made.
type outgoing struct {
	code       uint8
	class      Class
	share      upload.Share
	replyBytes int
	stake      int
	within     *Allowance // nil once the peer has answered
	token      *Token
	habitual   bool
	needless   <-chan struct{}
	exact      bool
	atOnce     bool
	parity     bool
	request    []byte
}

// call is a request in progress. The reader records what arrives and moves the timer; only
// the calling goroutine sends.
type call struct {
	outgoing
	id     uint64
	date   int64 // the same in each resend, so that none is fresh for longer than the first
	to     netip.AddrPort
	peer   *session
	timer  alarm                     // also rung when the call is finished
	frames [maxPaddedDatagrams]frame // room for the usual burst
	// planned is the next burst, which is queued until it is paid for.
	planned      burst
	queued, paid bool

	listedAt  netip.AddrPort // set if the call was forwarded from there
	startedAt time.Duration
	sentAt    time.Duration // of the last burst
	resendAt  time.Duration // if nothing answers it
	delay     time.Duration // to wait after the next burst
	rounds    int           // bursts sent
	progress  bool          // something new has arrived since the last burst
	hinted    bool          // the last burst named us by hint
	weighed   bool          // its first answer has counted towards the network's strain
	measured  bool
	answered  bool
	sizing    sizing
	window    int      // pieces in one burst
	asked     pieceSet // the pieces last sent, or once the reply has begun, last pulled

	// oldest and newest are those of the bursts since the last answer.
	oldest, newest upload.Flight
	heard          bool

	delivered pieceSet // pieces of the request that the server holds
	ready     bool     // the server has a reply that we have yet to earn
	reply     assembly
	err       error
}

func randomCallID() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.BigEndian.Uint64(b[:])
}

func isUsable(addr netip.AddrPort) bool {
	return addr.IsValid() && addr.Port() != 0 && !addr.Addr().IsMulticast()
}

func (e *Endpoint) call(ctx context.Context, to peerid.Peer, out outgoing) (reply []byte, err error) {
	if !isUsable(to.Addr) {
		return nil, fmt.Errorf("transport: peer %v has no usable address", to)
	}
	s, err := e.sessionForCall(to.ID, out.code, out.class)
	if err != nil {
		return nil, err
	}
	if ctx.Value(yieldingKey{}) != nil {
		out.share = upload.Spare
	}
	sends := 0
	if e.meter != nil {
		ended := e.meter.Calling(ctx, out.code, out.class, to)
		defer func() { ended(sends, err) }()
	}
	for range 1 + maxRestarts {
		c := &call{outgoing: out, to: unmap(to.Addr), peer: s}
		reply, err := e.attempt(ctx, c)
		if sends += c.rounds; !errors.Is(err, errStale) {
			return reply, err
		}
	}
	return nil, ErrBusy
}

func (e *Endpoint) sessionForCall(id peerid.ID, code uint8, class Class) (*session, error) {
	e.mu.Lock()
	if e.cold != nil {
		e.cold(id, e.sessions.forget)
	}
	s := e.sessions.find(id)
	e.stats.Requests[class]++
	if s == nil || !s.known() {
		e.stats.FirstContacts[class]++
	}
	e.mu.Unlock()
	if s != nil {
		return s, nil
	}
	s, wasKept, err := e.keys.resume(id)
	e.chargeIfCold(id, code, wasKept)
	return s, err
}

// attempt runs c under one call id.
func (e *Endpoint) attempt(ctx context.Context, c *call) ([]byte, error) {
	first, err := e.begin(c)
	if err != nil {
		return nil, err
	}
	defer e.end(c)
	e.send(first)
	for {
		select {
		case <-ctx.Done():
			e.probeIfDeaf(c)
			return nil, e.whyUnanswered(ctx, c)
		case <-c.timer.rung:
			e.mu.Lock()
			if e.calls[c.id] != c {
				e.mu.Unlock()
				return c.reply.message, c.err
			}
			var next burst
			if c.progress || c.paid || c.rounds == 0 || !isClosed(c.needless) {
				next = e.nextBurst(c)
			}
			e.mu.Unlock()
			e.send(next)
		}
	}
}

func (e *Endpoint) whyUnanswered(ctx context.Context, c *call) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if c.rounds == 0 && (c.queued || c.paid) {
		return fmt.Errorf("%w: %w", ErrUnsent, ctx.Err())
	}
	return ctx.Err()
}

func (e *Endpoint) begin(c *call) (burst, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ctx.Err() != nil {
		return burst{}, ErrClosed
	}
	if len(e.calls) >= maxCalls {
		return burst{}, ErrBusy
	}
	e.lastCall++
	if c.id = e.lastCall; c.within != nil {
		c.id = randomCallID()
	}
	c.peer = e.sessions.use(c.peer)
	c.date = e.clock().UnixMilli() + c.peer.skewMS
	if c.token != nil {
		c.peer.token = cmp.Or(c.peer.token, *c.token)
	}
	e.forward(c)
	c.startedAt = e.now()
	c.window = startingWindow(c.peer, c.class)
	c.delay = e.resendDelay(c)
	c.timer.rung = make(chan struct{}, 1)
	e.calls[c.id] = c
	first := e.nextBurst(c)
	if c.atOnce && c.queued {
		delete(e.calls, c.id)
		e.withdraw(c)
		return burst{}, ErrUnsent
	}
	return first, nil
}

func (e *Endpoint) end(c *call) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.calls, c.id)
	e.withdraw(c)
	c.timer.stop()
	if c.rounds > 1 && !c.heard && !c.measured {
		e.abandon(c)
		c.peer.silent = c.peer.answeredAt <= c.startedAt
	}
	if c.token != nil {
		*c.token = c.peer.token
	}
	if c.class == Repair {
		c.peer.bulkWindow = c.window
		if c.rounds == 1 && c.reply.have.count() >= c.window {
			c.peer.bulkWindow = min(c.window+1, maxWindow)
		}
	}
}

// receiveWho repeats a request in full for a server that has lost our key. The packet is not
// authentic, so it can do no more than bring one resend forward.
func (e *Endpoint) receiveWho(p packet) {
	e.mu.Lock()
	defer e.mu.Unlock()
	c := e.calls[p.call]
	if c == nil || !c.hinted {
		e.stats.Drops[DropLate]++
		return
	}
	c.hinted, c.progress = false, true
	c.asked = 0 // nothing was lost to congestion
	c.measured = true
	c.timer.set(0)
}

func (e *Endpoint) receiveAnswer(p packet) {
	e.mu.Lock()
	c := e.calls[p.call]
	e.mu.Unlock()
	if c == nil {
		e.receiveLate(p)
		return
	}
	f, _, ok := e.unseal(p, c.peer)
	if !ok {
		return
	}

	e.mu.Lock()
	defer e.mu.Unlock()
	if e.calls[c.id] != c {
		return
	}
	e.learnHandling(c, &f)
	e.learn(c, &f)
	switch f.typ {
	case frameReply:
		e.receivePiece(c, &f)
	case frameStatus:
		c.receiveStatus(&f)
	case frameBusy:
		e.finish(c, ErrBusy)
	case frameRefused:
		e.finish(c, ErrRefused)
	case frameStale:
		e.finish(c, errStale)
	default:
		e.stats.Drops[DropMalformed]++
	}
}

// learn takes from an answer what later calls can use.
func (e *Endpoint) learn(c *call, f *frame) {
	now := e.now()
	// Upkeep and repair go to neighbours, who are no sample of the network.
	if !c.weighed && !c.habitual && (c.class == Search || c.class == Publish) {
		c.weighed = true
		e.congestion.Answered(now, f.has(flagStrained))
	}
	e.versions.answeredAt, c.within = now, nil
	e.newestAnswered = max(e.newestAnswered, c.startedAt)
	e.keepForwarding(c)
	current := e.sessions.answered(c.peer, now)
	if opcode.Recurs(c.code) {
		e.keys.kept.keep(current)
	}
	if current.shortUntil = 0; f.has(flagStrained) {
		current.shortUntil = now + shortFor
	}
	e.learnLink(c, f, now)
	if f.has(flagTimely) && !c.measured {
		c.measured = true
		e.measure(current, c.startedAt, now)
	}
	// The two differ only if the session was evicted and made anew during the call.
	for _, s := range [...]*session{current, c.peer} {
		s.answeredAt, s.silent = now, false
		if f.has(flagToken) {
			e.noteToken(s, f.token, now)
		}
		if f.typ == frameStale {
			s.skewMS = f.date - e.clock().UnixMilli()
		}
	}
}

func (e *Endpoint) finish(c *call, err error) {
	delete(e.calls, c.id)
	c.err = err
	c.timer.ring()
}

func (e *Endpoint) receivePiece(c *call, f *frame) {
	if !c.reply.started() {
		c.asked = allPieces(f.size).first(c.window)
	} else {
		e.downlink.followed()
	}
	if !c.reply.add(f) {
		return
	}
	if c.reply.complete() {
		e.finish(c, nil)
		return
	}
	c.progress = true
	c.timer.set(c.gapDelay(e.resendDelay(c), e.downlink.slack(), f.has(flagLast)))
}

func (c *call) receiveStatus(f *frame) {
	if c.reply.started() {
		return
	}
	news := f.pieces & allPieces(len(c.request)) &^ c.delivered
	nowReady := f.has(flagLast) && !c.ready
	c.delivered |= news
	c.ready = c.ready || nowReady
	if nowReady || news != 0 && c.undelivered() != 0 {
		c.progress = true
		c.timer.set(0)
	}
}

func (c *call) undelivered() pieceSet { return allPieces(len(c.request)) &^ c.delivered }

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

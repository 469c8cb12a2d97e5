package transport

import (
	"net/netip"
	"time"
)

const (
	// timelyHandler is the longest a request may be held for its answer still to measure the path.
	timelyHandler = 10 * time.Millisecond
	// A reply of n pieces is sent at most resendFactor*n + resendAllowance pieces, so that
	// one admitted request cannot draw on the upload without end. Then its caller gets ErrBusy.
	resendFactor    = 3
	resendAllowance = 8
)

// firstPieces is what a server sends of a reply without being asked.
func firstPieces(size int, parity bool, window int) pieceSet {
	pieces := allPieces(size)
	if parity && size > pieceBytes {
		pieces |= parityPiece(size)
	}
	return pieces.first(window)
}

// replyCost is an upper bound on the bytes it takes to send some pieces of a reply.
func replyCost(size int, pieces pieceSet, to netip.AddrPort) int {
	return pieces.count() * wireBytes(kindAnswer.overhead()+maxFrameHeader+stride(size), to)
}

// payForReply takes a large reply out of the budget before any of it is sent, so that
// concurrent replies cannot each count on the same bytes. Repair may wait briefly for them.
func (e *Endpoint) payForReply(x *exchange, size int, vital bool) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	floor, patience := e.governor.terms(e.now(), x, size, vital)
	if floor == 0 {
		return nil
	}
	cost := replyCost(size, allPieces(size)|firstPieces(size, x.parity, x.window), x.addr)
	for {
		wait := e.governor.wait(e.now(), cost, floor)
		if wait == 0 || x.priority == Membership {
			e.governor.spend(e.now(), cost)
			e.governor.chargeSender(e.now(), x, cost)
			if x.prepaid = cost; x.priority == Search {
				e.governor.pages.spend(e.now(), pageShare*e.governor.cost(cost), 2*bucketDepth)
			}
			return nil
		}
		if patience -= wait; patience < 0 || e.ctx.Err() != nil {
			if e.stats.BusyReplies++; x.priority == Search {
				e.governor.searchesUntil = e.now() + maxRepairWait/2
			}
			return ErrBusy
		}
		e.governor.waiting++
		e.mu.Unlock()
		e.sleep(wait)
		e.mu.Lock()
		e.governor.waiting--
	}
}

// The methods below plan what a server sends. Their caller holds e.mu.

func (e *Endpoint) beginReply(x *exchange, reply []byte) burst {
	x.state, x.reply = replied, reply
	x.owed = firstPieces(len(reply), x.parity, x.window)
	e.exchanges.park(x, e.now())
	return e.flush(x)
}

// continueReply acts on a frame that arrives once the reply exists.
func (e *Endpoint) continueReply(x *exchange, f *frame, asked bool, now time.Duration) burst {
	all := allPieces(len(x.reply))
	switch {
	case x.priority != Membership && x.prepaid < stride(len(x.reply)) && e.governor.level(now) <= 0:
		e.stats.Drops[DropOverBudget]++
		return burst{}
	case asked && x.sent >= resendFactor*all.count()+resendAllowance:
		e.stats.BusyReplies++
		return e.signal(x, frame{typ: frameBusy})
	case f.pieces&all != 0:
		x.owed = (f.pieces & all).first(maxWindow)
	case asked && x.owed == 0 && all.count() == 1:
		x.owed = all
	case asked && x.owed == 0:
		// Most likely the reply is on its way, so flush sends only a status.
	case x.owed == 0:
		return burst{}
	}
	if asked {
		x.startedAt = 0
	}
	return e.flush(x)
}

// flush sends the pieces owed, as far as credit goes. If none fits it sends a token instead.
func (e *Endpoint) flush(x *exchange) burst {
	b := x.burst()
	b.frames = make([]frame, 0, x.owed.count())
	f := frame{typ: frameReply, size: len(x.reply)}
	e.stamp(x, &f, x.wantToken || !x.proven && len(x.reply) > pieceBytes)
	for x.owed != 0 {
		rest := x.owed & (x.owed - 1)
		if rest == 0 {
			f.flags |= flagLast
		}
		f.index = x.owed.lowest()
		f.data = piece(x.reply, f.index)
		if !e.add(x, &b, f) {
			break
		}
		x.owed = rest
		x.sent++
	}
	if len(b.frames) == 0 {
		return e.status(x)
	}
	return b
}

// status tells the caller what has arrived, and whether the reply is ready.
func (e *Endpoint) status(x *exchange) burst {
	f := frame{typ: frameStatus, pieces: x.received}
	if x.state == replied {
		f.flags |= flagLast
	}
	return e.signal(x, f)
}

// signal sends one frame that holds no data.
func (e *Endpoint) signal(x *exchange, f frame) burst {
	b := x.burst()
	e.stamp(x, &f, !x.proven && (x.wantToken || f.typ == frameStatus))
	e.add(x, &b, f)
	return b
}

func (e *Endpoint) stamp(x *exchange, f *frame, withToken bool) {
	now := e.now()
	if withToken {
		f.setToken(e.tokens.issue(Peer{ID: x.key.sender, Addr: x.addr}, now))
	}
	if e.governor.level(now) < strainedBelow {
		f.flags |= flagStrained
	}
	if x.startedAt != 0 && now-x.startedAt <= timelyHandler {
		f.flags |= flagTimely
	}
}

// add puts f in the burst and pays for it, unless the address has not earned it or the ceiling is reached.
// Everything that a server seals passes through here.
func (e *Endpoint) add(x *exchange, b *burst, f frame) bool {
	size := b.wireBytes(&f)
	prepaid := min(x.prepaid, size)
	if !x.proven && size > x.credit || !e.account(x.addr, x.class, x.priority, size, prepaid) {
		return false
	}
	x.credit -= size
	x.prepaid -= prepaid
	e.governor.chargeSender(e.now(), x, size-prepaid)
	b.frames = append(b.frames, f)
	return true
}

func (x *exchange) burst() burst {
	return burst{local: x.local, to: x.addr, peer: x.peer, kind: kindAnswer, call: x.key.call, code: x.code, class: x.class}
}

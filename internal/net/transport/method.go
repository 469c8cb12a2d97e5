package transport

import (
	"context"
	"errors"
	"fmt"

	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/upload"
)

var (
	// ErrBusy means that the peer is overloaded; another may do, or the same one later.
	ErrBusy = errors.New("transport: peer is busy")
	// ErrRefused means that the peer does not serve the method, or that its handler failed.
	ErrRefused = errors.New("transport: peer refused the request")
	// ErrSilent leaves the request unanswered when a handler or Interceptor returns it.
	ErrSilent = errors.New("transport: stay silent")
	// ErrUnsent comes, with any error of the context, if the request was still waiting for our own upload.
	ErrUnsent = errors.New("transport: the request was never sent")
	// ErrClosed means that our own Endpoint is closed.
	ErrClosed = errors.New("transport: endpoint is closed")
	// ErrTooLarge means that a message encodes to more than MaxMessageBytes.
	ErrTooLarge = errors.New("transport: message is too large")
	// ErrBadReply means that the peer's reply does not decode.
	ErrBadReply = errors.New("transport: malformed reply")
)

// Interceptor wraps every handler. req and the result are the method's Req and Rep, by value.
type Interceptor func(ctx context.Context, code uint8, from peerid.Peer, req any, next func() (any, error)) (any, error)

// Method is a typed request and its reply. It is a value: a caller may copy it and change
// Class or ReplyBytes for one call. Both directions are counted in the caller's class.
//
// A request may be handled more than once across a restart or a long silence, so handlers
// must be idempotent. Only a reply proves that a peer is alive now.
type Method[Req, Rep any] struct {
	Code  uint8
	Class Class
	// ReplyBytes is the size of reply to expect. While our address is unproven the request is
	// padded to earn that much. A larger reply costs one more round trip.
	ReplyBytes int
	// Spared says that another peer is asked for the same, so that a Search reply goes without its parity piece.
	Spared bool
	// Quick says that the handler takes microseconds, so that the goroutine that reads the socket runs it. Its context
	// has then already ended. If it needs to wait it returns that error, and is run again on a goroutine of its own.
	Quick bool
	// Stores says that answers come out of the share for storing, and Urgent that calls do, since they serve another's write.
	Stores, Urgent bool
	// Checks says that calls come out of the share for checking, since any writer can cause them.
	Checks bool
	// AtOnce makes a call fail with ErrUnsent if it would have to wait for our upload, so that its silence is the peer's.
	AtOnce bool
	// Copies says that answers come out of the share for copying.
	Copies bool
	// Leases says that a lease may depend on an answer. It is taken to, for a known peer, until Sort has said.
	Leases bool
	// Sort, if set where the method is handled, gives each request's share and topic.
	Sort func(from peerid.Peer, req *Req) upload.Work
	// Queued makes a call wait here while so many others to the same peer are running that it would get ErrBusy.
	Queued bool
	// Habitual says that calls go to the same few peers, whose answers are no sample of the network's strain.
	Habitual bool
	// Needless, once it is closed, ends the resending of a call that nothing has answered. It still takes an answer.
	Needless <-chan struct{}
	// Exact makes calls go to the address given, whatever Forward was told.
	Exact bool
	// Prompts says that the handler makes calls on the request's word, for which it must Earn. Requests are padded to Stake bytes for that.
	Prompts bool
	Stake   int
	// Within, if set, limits what a call sends before it is answered.
	Within *Allowance
	// Token, if set, is the caller's own copy of the peer's token. It is shown, and replaced by any newer one.
	Token *Token
}

// handler is a Method's server side, without its types.
type handler struct {
	class          Class
	stores, copies bool
	leases         bool
	quick          bool
	sorts          bool
	// serve has no exchange for a call to ourselves.
	serve func(ctx context.Context, x *exchange, from peerid.Peer, request []byte) (reply []byte, err error)
}

// Call sends req and waits for the reply, resending until ctx ends. A call to the endpoint's
// own ID runs the handler directly.
func (m Method[Req, Rep]) Call(ctx context.Context, e *Endpoint, to peerid.Peer, req Req) (Rep, error) {
	growForCall(0)
	var none Rep
	if m.Class >= NumClasses {
		return none, fmt.Errorf("transport: method %d has no class %d", m.Code, m.Class)
	}
	if err := ctx.Err(); err != nil {
		return none, err
	}
	if m.Queued {
		done, err := e.awaitTurn(ctx, to.ID)
		if err != nil {
			return none, err
		}
		defer done()
	}
	request, err := encode(&req)
	if err != nil {
		return none, err
	}
	var reply []byte
	if to.ID == e.ID() {
		reply, err = e.callSelf(ctx, to, m.Code, request)
	} else {
		reply, err = e.call(ctx, to, m.outgoing(request))
	}
	if err != nil {
		return none, err
	}
	return decodeReply[Rep](reply)
}

func (m Method[Req, Rep]) outgoing(request []byte) outgoing {
	share := callShare(m.Class, m.Urgent)
	if m.Checks {
		share = upload.Checking
	}
	return outgoing{
		code: m.Code, class: m.Class, share: share, replyBytes: m.ReplyBytes, stake: m.Stake,
		needless: m.Needless, atOnce: m.AtOnce,
		within: m.Within, token: m.Token, habitual: m.Habitual, exact: m.Exact, parity: m.Class == Search && !m.Spared,
		request: request,
	}
}

// CallAs runs the endpoint's own handler as if another peer had called.
func (m Method[Req, Rep]) CallAs(ctx context.Context, e *Endpoint, from peerid.Peer, req Req) (none Rep, err error) {
	message, err := encode(&req)
	if err == nil {
		message, err = e.callSelf(ctx, from, m.Code, message)
	}
	if err != nil {
		return none, err
	}
	return decodeReply[Rep](message)
}

func decodeReply[Rep any](reply []byte) (rep Rep, _ error) {
	var none Rep
	if err := codec.Unmarshal(reply, &rep); err != nil {
		return none, fmt.Errorf("%w: %w", ErrBadReply, err)
	}
	return rep, nil
}

// Handle serves the method with f, replacing any handler for its code. Unless it is Quick, each request has its
// own goroutine and may block; ctx ends when the endpoint closes. from.ID is authentic, while
// from.Addr is only where the datagram claims to come from. The caller sees f's error as
// ErrBusy if it wraps that, and otherwise as ErrRefused.
func (m Method[Req, Rep]) Handle(e *Endpoint, f func(ctx context.Context, from peerid.Peer, req Req) (Rep, error)) {
	serve := func(ctx context.Context, x *exchange, from peerid.Peer, request []byte) ([]byte, error) {
		var req Req
		if err := codec.Unmarshal(request, &req); err != nil {
			e.drop(DropMalformed)
			return nil, err
		}
		if m.Sort != nil && x != nil && !e.admitsAs(x, m.Sort(from, &req)) {
			return nil, ErrBusy
		}
		if m.Prompts && x != nil {
			ctx = context.WithValue(ctx, promptingKey{}, prompting{e, x, from.Addr})
		}
		if e.meter != nil && x != nil {
			ctx = e.meter.Serving(ctx, from.Addr)
		}
		var rep any
		var err error
		if e.intercept == nil {
			var typed Rep
			typed, err = f(ctx, from, req)
			rep = &typed
		} else {
			rep, err = e.intercept(ctx, m.Code, from, req, func() (any, error) { return f(ctx, from, req) })
		}
		if err != nil {
			return nil, err
		}
		reply, err := encode(rep)
		if err != nil {
			e.log.Warn("cannot send a reply", "method", m.Code, "err", err)
		}
		return reply, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.handlers[m.Code] = handler{
		class: m.Class, stores: m.Stores, copies: m.Copies, leases: m.Leases, quick: m.Quick && e.intercept == nil,
		sorts: m.Sort != nil, serve: serve,
	}
}

// callSelf gives the results of a call over the network, without packets.
func (e *Endpoint) callSelf(ctx context.Context, self peerid.Peer, code uint8, request []byte) ([]byte, error) {
	e.mu.Lock()
	h, ok := e.handlers[code]
	closed := e.ctx.Err() != nil
	if !closed {
		e.running.Add(1)
		defer e.running.Done()
	}
	e.mu.Unlock()
	if closed {
		return nil, ErrClosed
	}
	if !ok {
		return nil, ErrRefused
	}

	either, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	reply, err := h.serve(either, nil, self, request)
	if errors.Is(err, ErrSilent) {
		<-either.Done()
	}
	switch {
	case err == nil:
		return reply, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case e.ctx.Err() != nil:
		return nil, ErrClosed
	case errors.Is(err, ErrBusy):
		return nil, ErrBusy
	default:
		return nil, ErrRefused
	}
}

// must is for constructors whose arguments are constants.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func encode(v any) ([]byte, error) {
	b, err := codec.Marshal(v)
	if err != nil {
		return nil, fmt.Errorf("transport: encode %T: %w", v, err)
	}
	if len(b) > MaxMessageBytes {
		return nil, fmt.Errorf("%w: %T of %d bytes", ErrTooLarge, v, len(b))
	}
	return b, nil
}

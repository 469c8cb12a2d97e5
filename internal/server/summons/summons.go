// Package summons is a storing peer's part in making its neighbours serve: it delivers the requests that
// they ignore, sits on their juries, and answers their summonses in turn. Package jury makes the decisions.
package summons

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// A peer delivers deliveryRate requests a second to one neighbour, and as many in trials. It does the work of
	// twice the sum for one, so that nobody can make it fail an honest juror by keeping that juror busy.
	deliveryRate, deliveryBurst = 4, 16
	// maxKept is more records than a jury's worth of neighbours can bring under precedents while one ripens.
	maxKept = 1 << 13
)

var (
	errNoCase  = errors.New("the summons is not a writer's request to a neighbour")
	errIgnored = errors.New("the replica has signed no answer")
)

// Config is what a Court is made of.
type Config struct {
	Endpoint *transport.Endpoint
	Overlay  *overlay.Overlay
	Store    store.Store
	Key      ed25519.PrivateKey
	Verify   func(key, message, signature []byte) bool
	// Examine returns the matter of a request, if it is one that can compel.
	Examine func(code uint8, request []byte) (Matter, bool)
}

// Court serves appeals, summonses and trials.
type Court struct {
	Config
	ctx  context.Context
	work async.Group

	delivered, heard, answered, opened, joined *allowances
	keptSince                                  *lru.Cache[kept, time.Time]
	// awaited holds the IDs of the replicas to which an early appeal is being delivered.
	awaited sync.Map
}

// Open serves on the endpoint until Close, which must follow the endpoint's.
func Open(cfg Config) *Court {
	c := &Court{
		Config:    cfg,
		delivered: newAllowances(deliveryRate, deliveryBurst), heard: newAllowances(deliveryRate, deliveryBurst),
		answered: newAllowances(4*deliveryRate, 4*deliveryBurst),
		opened:   newAllowances(rate.Every(jury.TrialTime), 1), joined: newAllowances(rate.Every(jury.TrialTime), 2),
	}
	c.keptSince, _ = lru.New[kept, time.Time](maxKept) // fails only for a size below 1
	c.ctx = c.work.Open()
	wire.AppealMethod.Handle(cfg.Endpoint, c.serveAppeal)
	wire.SummonMethod.Handle(cfg.Endpoint, c.serveSummons)
	wire.TryMethod.Handle(cfg.Endpoint, c.serveTrial)
	return c
}

// Close ends the trials that this peer has opened.
func (c *Court) Close() { c.work.Close() }

type summonedKey struct{}

// Summoned reports whether a handler runs for a summons, which has been rationed already.
func Summoned(ctx context.Context) bool { return ctx.Value(summonedKey{}) != nil }

// serveSummons always signs an answer in time, and serves under a precedent. That is all that it takes never to be found guilty.
func (c *Court) serveSummons(ctx context.Context, from peerid.Peer, s wire.Summons) (wire.Return, error) {
	if !s.Valid() || !c.Overlay.IsMember() { // one that has no place is acquitted as absent
		return wire.Return{}, errNoCase
	}
	var reply []byte
	if c.Overlay.Neighbours(c.Overlay.Caller(from)) && c.answered.allow(parties{by: from.ID}) {
		reply = c.answer(ctx, &s)
	}
	return wire.Return{Reply: reply, Signature: ed25519.Sign(c.Key, s.Message(reply))}, nil
}

// answer returns this peer's reply to a request, or nil if it has none in time. A sync cannot be cut short, so that runs on.
func (c *Court) answer(ctx context.Context, s *wire.Summons) []byte {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, summonedKey{}, true), jury.AnswerTime)
	defer cancel()
	replies := make(chan []byte, 1)
	c.work.Go(func() {
		reply := c.obey(ctx, s)
		if reply == nil {
			reply = c.attempt(ctx, s)
		}
		replies <- reply
	})
	return async.Receive(ctx, replies)
}

// attempt runs this peer's own handler for a request.
func (c *Court) attempt(ctx context.Context, s *wire.Summons) []byte {
	method := transport.Method[cbor.RawMessage, cbor.RawMessage]{Code: s.Code, Class: transport.Publish}
	reply, _ := method.Call(ctx, c.Endpoint, peerid.Peer{ID: c.Endpoint.ID()}, s.Request) // a failure leaves it nil
	return reply
}

// serveAppeal delivers a writer's request. It opens a trial if the replica ignores that, or makes an excuse in spite of a precedent.
func (c *Court) serveAppeal(ctx context.Context, _ peerid.Peer, s wire.Summons) (wire.Return, error) {
	if s.Precedent = nil; !c.hasCase(&s) {
		return wire.Return{}, errNoCase
	}
	// A delivery is paid for like a heartbeat, ahead of the writes that this peer should be taking. Other neighbours can make it.
	if c.Endpoint.ShortItself() {
		return wire.Return{}, transport.ErrBusy
	}
	// One that could not itself store a record in time would take the same trouble in others for an excuse.
	if 2*c.Store.CommitTime() > jury.AnswerTime {
		return wire.Return{}, transport.ErrBusy
	}
	if s.Early {
		return c.deliverEarly(ctx, s)
	}
	answer, err := c.deliver(ctx, &s)
	if err == nil {
		m, compellable := c.Examine(s.Code, s.Request)
		if !compellable || m.Weigh(answer.Reply, s.Replica.ID) != Excuse {
			return answer, nil
		}
		if s.Precedent = c.findPrecedent(ctx, s, m); s.Precedent == nil {
			return answer, nil
		}
		if answer, err = c.deliver(ctx, &s); err == nil && m.Weigh(answer.Reply, s.Replica.ID) != Excuse {
			return answer, nil
		}
	}
	if errors.Is(err, transport.ErrBusy) {
		return answer, err
	}
	c.accuse(s)
	return answer, nil
}

// deliverEarly has one request out to a replica at a time. Most have only stalled, and each would be resent in vain.
func (c *Court) deliverEarly(ctx context.Context, s wire.Summons) (wire.Return, error) {
	if _, taken := c.awaited.LoadOrStore(s.Replica.ID, nil); taken {
		return wire.Return{}, transport.ErrBusy
	}
	defer c.awaited.Delete(s.Replica.ID)
	present := make(chan bool, 1)
	c.work.Go(func() { present <- c.Overlay.Present(ctx, s.Replica) })
	answer, err := c.deliver(ctx, &s)
	if errors.Is(err, errIgnored) && <-present {
		c.accuse(s)
	}
	return answer, err
}

func (c *Court) accuse(s wire.Summons) {
	if c.opened.allow(parties{against: s.Replica.ID}) {
		c.work.Go(func() { c.prosecute(s) })
	}
}

// deliver summons a replica for a writer. ErrBusy says that this peer has troubled it enough for now.
func (c *Court) deliver(ctx context.Context, s *wire.Summons) (wire.Return, error) {
	if !c.delivered.allow(parties{against: s.Replica.ID}) {
		return wire.Return{}, transport.ErrBusy
	}
	answer, answered := c.summon(ctx, s)
	if !answered {
		return answer, errIgnored
	}
	return answer, nil
}

func (c *Court) hasCase(s *wire.Summons) bool {
	return s.Valid() && s.Replica.ID != c.Endpoint.ID() && c.Overlay.Neighbours(s.Replica)
}

func (c *Court) summon(ctx context.Context, s *wire.Summons) (answer wire.Return, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, jury.HearingTime)
	defer cancel()
	answer, err := wire.SummonMethod.Call(ctx, c.Endpoint, s.Replica, *s)
	if err != nil || !c.Verify(s.Replica.ID[:], s.Message(answer.Reply), answer.Signature) {
		return wire.Return{}, false
	}
	return answer, true
}

// parties are the neighbour that asks and the one that is summoned. Either may be this peer, which is left out.
type parties struct{ by, against peerid.ID }

// allowances rate-limits something between neighbours.
type allowances struct {
	limit rate.Limit
	burst int
	mu    sync.Mutex
	of    *simplelru.LRU[parties, *rate.Limiter]
}

func newAllowances(limit rate.Limit, burst int) *allowances {
	of, _ := simplelru.NewLRU[parties, *rate.Limiter](jury.Size*jury.Size, nil) // fails only for a size below 1
	return &allowances{limit: limit, burst: burst, of: of}
}

func (a *allowances) allow(between parties) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	limiter, ok := a.of.Get(between)
	if !ok {
		limiter = rate.NewLimiter(a.limit, a.burst)
		a.of.Add(between, limiter)
	}
	return limiter.AllowN(time.Now(), 1)
}

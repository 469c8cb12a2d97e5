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
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/jury"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// A peer delivers deliveryRate requests a second to one neighbour, and does the work of twice as many for one.
	deliveryRate, deliveryBurst = 2, 8
)

var errNoCase = errors.New("the summons is not a writer's request to a neighbour")

// Config is what a Court is made of.
type Config struct {
	Endpoint *transport.Endpoint
	Overlay  *overlay.Overlay
	Key      ed25519.PrivateKey
	Verify   func(key, message, signature []byte) bool
}

// Court serves appeals, summonses and trials.
type Court struct {
	Config
	ctx    context.Context
	cancel context.CancelFunc
	work   sync.WaitGroup

	delivered, answered, opened, joined *allowances
}

// Open serves on the endpoint until Close, which must follow the endpoint's.
func Open(cfg Config) *Court {
	c := &Court{
		Config:    cfg,
		delivered: newAllowances(deliveryRate, deliveryBurst), answered: newAllowances(2*deliveryRate, 2*deliveryBurst),
		opened: newAllowances(rate.Every(jury.TrialTime), 1), joined: newAllowances(rate.Every(jury.TrialTime), 2),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	wire.AppealMethod.Handle(cfg.Endpoint, c.serveAppeal)
	wire.SummonMethod.Handle(cfg.Endpoint, c.serveSummons)
	wire.TryMethod.Handle(cfg.Endpoint, c.serveTrial)
	return c
}

// Close ends the trials that this peer has opened.
func (c *Court) Close() {
	c.cancel()
	c.work.Wait()
}

type summonedKey struct{}

// Summoned reports whether a handler runs for a summons, which has been rationed already.
func Summoned(ctx context.Context) bool { return ctx.Value(summonedKey{}) != nil }

// serveSummons always signs an answer in time, which is all that it takes never to be found guilty.
func (c *Court) serveSummons(ctx context.Context, from transport.Peer, s wire.Summons) (wire.Return, error) {
	if !s.Valid() {
		return wire.Return{}, errNoCase
	}
	var reply []byte
	if c.Overlay.Neighbours(from) && c.answered.allow(parties{by: from.ID}) {
		reply = c.attempt(ctx, &s)
	}
	return wire.Return{Reply: reply, Signature: ed25519.Sign(c.Key, s.Message(reply))}, nil
}

// attempt returns this peer's reply to a request, or nil if it has none in time. A sync cannot be cut short, so that runs on.
func (c *Court) attempt(ctx context.Context, s *wire.Summons) []byte {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, summonedKey{}, true), jury.AnswerTime)
	defer cancel()
	replies := make(chan []byte, 1)
	c.work.Go(func() {
		method := transport.Method[cbor.RawMessage, cbor.RawMessage]{Code: s.Code, Class: transport.Publish}
		reply, _ := method.Call(ctx, c.Endpoint, transport.Peer{ID: c.Endpoint.ID()}, s.Request) // a failure leaves it nil
		replies <- reply
	})
	select {
	case reply := <-replies:
		return reply
	case <-ctx.Done():
		return nil
	}
}

// serveAppeal delivers a writer's request, and opens a trial if the replica ignores it.
func (c *Court) serveAppeal(ctx context.Context, _ transport.Peer, s wire.Summons) (wire.Return, error) {
	if !c.hasCase(&s) {
		return wire.Return{}, errNoCase
	}
	if !c.delivered.allow(parties{against: s.Replica.ID}) {
		return wire.Return{}, transport.ErrBusy
	}
	answer, answered := c.summon(ctx, &s)
	if !answered && c.opened.allow(parties{against: s.Replica.ID}) {
		c.work.Go(func() { c.prosecute(s) })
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
type parties struct{ by, against transport.ID }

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

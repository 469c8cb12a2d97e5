package quorum

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// AnswerLife is how long after its request an answer of a round counts. A replica may have lost its disk since,
	// so a restarted one waits this long before it catches up. No link stretches it.
	AnswerLife = 4 * time.Second
	// RoundTime bounds a round on a quick link.
	RoundTime = 2500 * time.Millisecond
	// roundTrips is a lookup, an offer and a write, a loss, and asking again those whose answers have lapsed.
	roundTrips = 6
)

// Client is a peer's means of reaching replicas.
type Client struct {
	Endpoint *transport.Endpoint
	Overlay  *overlay.Overlay

	grievances grievances
}

// Link returns what a canvass may know of the network. It is the only place where a read learns of strain.
func (c *Client) Link() Link {
	e := c.Endpoint
	return Link{
		Self: e.ID(), Typical: e.TypicalRTT(), Late: e.LateRTT(), Strained: e.Strained(), Thin: e.Thin(),
		Members: c.Overlay.Sizes().Network, Distrusted: c.Overlay.Distrusted, Rules: c.Overlay.Rules(),
		ClockLag: c.Overlay.ClockLag(),
	}
}

// ForRound returns a context that lasts for a round. It judges the link when RoundTime is over, since
// the round's own answers may be the first to show that it has become slow.
func (c *Client) ForRound(ctx context.Context) (context.Context, context.CancelFunc) {
	began := time.Now()
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(RoundTime, func() {
		if c.Endpoint.Unanswered() > time.Since(began) { // the first answers may still be on their way
			async.Sleep(ctx, AnswerLife-RoundTime)
		}
		async.Sleep(ctx, roundTrips*min(c.Endpoint.TypicalRTT(), AnswerLife)-time.Since(began))
		cancel(context.DeadlineExceeded)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// Call returns the Ask that sends the same body to every replica.
func Call[Req, Rep any](c *Client, method transport.Method[wire.Request[Req], wire.Reply[Rep]], body Req) Ask[Rep] {
	return func(ctx context.Context, to Target) (wire.Reply[Rep], error) {
		request := wire.Request[Req]{Named: to.Named, Body: body}
		if to.IsAppeal() {
			return deliverVia[Rep](ctx, c, method.Code, to, request)
		}
		if wire.Summonable(method.Code) && time.Since(to.FirstTried) >= timeToStore {
			return insist(ctx, c, method, to.Peer, request)
		}
		return method.Call(ctx, c.Endpoint, to.Peer, request)
	}
}

// Begin looks a position up and starts a round there.
func Begin[T any](ctx context.Context, c *Client, at ring.Position, how overlay.RouteOptions, ask Ask[T]) *Round[T] {
	ctx, stop := c.ForRound(ctx)
	r := Start(ctx, c, c.Overlay.Route(ctx, at, how), ask)
	r.stop = stop
	return r
}

// Survey asks a shard's replicas for their hand-overs and record counts between two of its orders. It
// returns the first group of a quorum or more of their pages that satisfies enough, or nil.
func (c *Client) Survey(ctx context.Context, s shard.Shard, first, last uint64, class transport.Class, enough func([]wire.Page) bool) []wire.Page {
	method := wire.ReadMethod
	method.Class = class
	read := wire.Read{Shard: s}
	read.Low, read.High = s.Between(first, last)
	round := Begin(ctx, c, s.Position(), overlay.RouteOptions{Class: class}, Call(c, method, read))
	defer round.Close()
	for round.Next() {
		var pages []wire.Page
		for _, a := range round.Answers() {
			pages = append(pages, a.Body)
		}
		if len(pages) < round.Needs() {
			continue
		}
		if enough == nil || enough(pages) {
			return pages
		}
		if len(pages) >= ring.Replicas {
			break
		}
	}
	return nil
}

// Package meter tells whoever has caused work of it, as it is done. The payer travels in the context, so a route
// needs no code of its own to be metered. Without a payer, as for a peer's own member, nothing here has any effect.
package meter

import (
	"context"
	"sync/atomic"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// Cost is a price of work.
type Cost int

const (
	// AuthorCost is that of an author's own shard among many. Those are small, and come by the hundred.
	AuthorCost Cost = 1
	// ShardCost is that of a usual page of any other.
	ShardCost Cost = 5
)

// Payer is safe for concurrent use.
type Payer interface {
	// Pay never refuses, since others may be waiting for the same work.
	Pay(Cost)
	// TakeLead reports whether one more round of calls may compete with others' for the upload.
	TakeLead() bool
	// AwaitCredit returns when work that can wait may go on, or ctx ends.
	AwaitCredit(context.Context)
}

type (
	payerKey   struct{}
	prepaidKey struct{}
)

// With returns a context whose work a payer pays for. That may be nil.
func With(ctx context.Context, payer Payer) context.Context {
	return context.WithValue(ctx, payerKey{}, payer)
}

// PayerOf returns nil for work that is free.
func PayerOf(ctx context.Context) Payer {
	payer, _ := ctx.Value(payerKey{}).(Payer)
	return payer
}

// Inherit returns the context for work that a request begins, and that may outlive it.
func Inherit(lasting, request context.Context) context.Context {
	return With(lasting, PayerOf(request))
}

// Read pays for a read of one shard, and returns the context in which to make it.
func Read(ctx context.Context) context.Context {
	if prepaid, ok := ctx.Value(prepaidKey{}).(*atomic.Bool); ok && prepaid.Swap(false) {
		return ctx
	}
	return begin(ctx, ShardCost)
}

// OneOfMany pays for the next Read in the context that it returns, as one of many authors'.
func OneOfMany(ctx context.Context) context.Context {
	if PayerOf(ctx) == nil {
		return ctx
	}
	prepaid := new(atomic.Bool)
	prepaid.Store(true)
	return context.WithValue(begin(ctx, AuthorCost), prepaidKey{}, prepaid)
}

func begin(ctx context.Context, cost Cost) context.Context {
	payer := PayerOf(ctx)
	if payer == nil || ctx.Err() != nil {
		return ctx
	}
	if payer.Pay(cost); payer.TakeLead() {
		return ctx
	}
	return transport.Yielding(ctx)
}

// Received pays for what a page has beyond a usual one, since that takes the replicas' upload.
func Received(ctx context.Context, records int) {
	if payer := PayerOf(ctx); payer != nil {
		payer.Pay(ShardCost * Cost(max(records/api.DefaultLimit-1, 0)))
	}
}

// AwaitCredit holds back work that has no end, and that nobody else waits for.
func AwaitCredit(ctx context.Context) {
	if payer := PayerOf(ctx); payer != nil {
		payer.AwaitCredit(ctx)
	}
}

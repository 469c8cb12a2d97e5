package httpapi

import (
	"context"
	"net/http"
	"time"
)

// The server ends a request's context when it reads the end of the stream. The client may then have gone, or may only
// have closed its sending side and be waiting.

// writePatience is the time in which a write is saved or listed as pending.
const writePatience = 2 * time.Second

type originalKey struct{}

// outlasting returns a context that ends some time after a request's.
func outlasting(request context.Context, by func() time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(request))
	stop := context.AfterFunc(request, func() { time.AfterFunc(by(), cancel) })
	return ctx, func() {
		stop()
		cancel()
	}
}

// outlastingEOF returns a request's context, for as long as its client may be waiting.
func outlastingEOF(request context.Context) (context.Context, context.CancelFunc) {
	return outlasting(context.WithValue(request, originalKey{}, request), func() time.Duration { return replyTimeout })
}

// whileAwaited is for a change of a list, which waits and reads before it has anything to list as pending. If its
// client may have gone, it has only the time from its arrival that any write has.
func whileAwaited(ctx context.Context) (context.Context, context.CancelFunc) {
	original, ok := ctx.Value(originalKey{}).(context.Context)
	if !ok {
		original = ctx
	}
	end := time.Now().Add(writePatience)
	return outlasting(original, func() time.Duration { return time.Until(end) })
}

func listChange(route Route) Route {
	return func(r *http.Request) (int, any, error) {
		ctx, cancel := whileAwaited(r.Context())
		defer cancel()
		return route(r.WithContext(ctx))
	}
}

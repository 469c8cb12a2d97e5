package httpapi

import (
	"context"
	"net/http"
	"slices"
)

// publicRoutes are the reads, and the writes that a caller signs. A route that is not listed is not served.
var publicRoutes = []string{
	searchRoute, "GET /v1/people", "GET /v1/profiles/{key}", "GET /v1/posts/{id}", "GET /v1/posts/{id}/content",
	"GET /v1/suggestions", "GET /v1/completions", "GET /v1/trending", "GET /v1/follows",
	"POST /v1/writes/prepare", "POST /v1/writes",
}

// PublicRoutes returns the patterns that Public serves, besides those of its config.
func PublicRoutes() []string { return append(slices.Clone(publicRoutes), liveRoute) }

// Admit decides on a request before it is served. If it lets one in, that is served in ctx, and then done is called.
type Admit func(*http.Request) (ctx context.Context, done func(), err error)

// Public returns the part of the API that needs no token, with config.Routes. Live searches last until ctx ends.
func Public(ctx context.Context, config Config, admit Admit) http.Handler {
	h := newBareHandler(config)
	h.streams, h.metrics = ctx, &gatewayMetrics
	for pattern, route := range h.peerRoutes() {
		if slices.Contains(publicRoutes, pattern) {
			h.serveRoute(pattern, route)
		}
	}
	for pattern, route := range config.Routes {
		h.serveRoute(pattern, route)
	}
	h.mux.HandleFunc(liveRoute, h.follow)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		ctx, done, err := admit(r)
		if err != nil {
			_, route := h.mux.Handler(r)
			h.metrics.observe(route, h.fail(w, r, err), nil, 0)
			return
		}
		defer done()
		h.dispatch(w, r.WithContext(ctx))
	})
}

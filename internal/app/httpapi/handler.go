package httpapi

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// Config describes an API.
type Config struct {
	// Peer is nil while a new peer waits to join. The status then says so, and the rest is unavailable.
	Peer api.Peer
	// Token must come with every request but those for Page. If empty, all of them are refused.
	Token string
	// Host is a name that requests may address, besides localhost and the server's own addresses.
	Host string
	// Page serves the web page at every path outside the API. It needs no token, so it must
	// hold nothing but static files.
	Page http.Handler
	// Routes are served next to the peer's, under the same guards. The keys are patterns of
	// http.ServeMux with a method and a path under /v1/.
	Routes map[string]Route
	Log    *slog.Logger

	metricsToken string
}

// Route answers a request with a status and a body to be sent as JSON, or with an error.
type Route func(*http.Request) (status int, body any, err error)

type handler struct {
	Config
	mux     *http.ServeMux
	metrics *metrics
	// followers holds one element for each live search.
	followers chan struct{}
	// streams ends when the server stops, which would otherwise wait for live searches for ever.
	streams context.Context
}

// Handler returns the API without a server around it.
func Handler(config Config) http.Handler { return newHandler(config) }

// InProcess returns the API for a caller in the peer's own process, which needs no token and no guard against sites.
func InProcess(peer api.Peer) http.Handler {
	return http.HandlerFunc(newHandler(Config{Peer: peer}).dispatch)
}

func newBareHandler(config Config) *handler {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	return &handler{
		Config:    config,
		mux:       http.NewServeMux(),
		metrics:   new(metrics),
		followers: make(chan struct{}, maxFollowers),
		streams:   context.Background(),
	}
}

func newHandler(config Config) *handler {
	h := newBareHandler(config)
	if config.Peer == nil {
		h.serveJoining()
		return h
	}
	for _, routes := range []map[string]Route{h.peerRoutes(), config.Routes} {
		for pattern, route := range routes {
			h.serveRoute(pattern, route)
		}
	}
	h.mux.HandleFunc(liveRoute, h.follow)
	h.mux.HandleFunc(exportRoute, h.export)
	h.mux.HandleFunc("GET /metrics", h.serveMetrics)
	return h
}

func (h *handler) serveRoute(pattern string, route Route) {
	if route = checked(route); pattern == searchRoute {
		route = boundedBySize(route)
	}
	h.mux.HandleFunc(pattern, h.asJSON(route))
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	setSafetyHeaders(w.Header())
	if err := h.checkSite(r); err != nil {
		h.fail(w, r, err)
		return
	}
	if h.Page != nil && !isAPIPath(r.URL.Path) {
		h.servePage(w, r)
		return
	}
	w.Header().Set("Cache-Control", "no-store")
	if err := h.checkToken(r); err != nil {
		w.Header().Set("WWW-Authenticate", "Bearer")
		h.fail(w, r, err)
		return
	}
	h.dispatch(w, r)
}

func (h *handler) dispatch(w http.ResponseWriter, r *http.Request) {
	if !h.hasRoute(r) {
		h.refuseRoute(w, r)
		return
	}
	h.mux.ServeHTTP(w, r)
}

func isAPIPath(p string) bool { return p == "/metrics" || strings.HasPrefix(p+"/", "/v1/") }

// hasRoute spares clients the mux's own replies, which are plain text and redirects.
func (h *handler) hasRoute(r *http.Request) bool {
	_, pattern := h.mux.Handler(r)
	return pattern != "" && path.Clean(r.URL.EscapedPath()) == r.URL.EscapedPath()
}

func (h *handler) refuseRoute(w http.ResponseWriter, r *http.Request) {
	var allowed []string
	probe := r.Clone(r.Context())
	for _, probe.Method = range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
		if h.hasRoute(probe) {
			allowed = append(allowed, probe.Method)
		}
	}
	if allowed == nil {
		h.fail(w, r, errNoRoute)
		return
	}
	w.Header().Set("Allow", strings.Join(allowed, ", "))
	h.fail(w, r, api.Errorf(errMethod, "this route takes %s", strings.Join(allowed, " or ")))
}

var errNoRoute = api.Errorf(api.ErrNotFound, "no such route")

func (h *handler) servePage(w http.ResponseWriter, r *http.Request) {
	page := &pageWriter{ResponseWriter: w}
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		h.Page.ServeHTTP(page, r)
	} else {
		page.notFound = true
	}
	if page.notFound {
		h.fail(w, r, errNoRoute)
	}
}

// pageWriter holds back a file server's plain 404, so that it can be sent as JSON.
type pageWriter struct {
	http.ResponseWriter
	notFound bool
}

func (p *pageWriter) WriteHeader(status int) {
	if p.notFound = status == http.StatusNotFound; !p.notFound {
		p.ResponseWriter.WriteHeader(status)
	}
}

func (p *pageWriter) Write(data []byte) (int, error) {
	if p.notFound {
		return len(data), nil
	}
	return p.ResponseWriter.Write(data)
}

func (h *handler) asJSON(route Route) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		// A write may be made whatever its caller does, so its reply must be true. A read stops when the caller may have gone.
		if r.Method != http.MethodGet && r.Method != http.MethodHead {
			ctx, cancel := outlastingEOF(r.Context())
			defer cancel()
			r = r.WithContext(ctx)
		}
		status, body, err := route(r)
		if err == nil {
			err = writeJSON(w, status, body)
		}
		if err != nil {
			status = h.fail(w, r, err)
		}
		h.metrics.observe(r.Pattern, status, body, time.Since(began))
	}
}

// fail sends err and returns its status. It logs the route alone, since paths hold users' text.
func (h *handler) fail(w http.ResponseWriter, r *http.Request, err error) int {
	status := WriteError(w, err)
	if status == http.StatusInternalServerError {
		h.Log.Error("request failed", "route", r.Pattern, "error", err)
	}
	return status
}

// WriteError sends err as the API does, and returns its status.
func WriteError(w http.ResponseWriter, err error) int {
	status, body := EncodeError(err)
	if body.Error.RetryAfter > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(body.Error.RetryAfter))
	}
	_ = writeJSON(w, status, body) // strings and a number can always be encoded
	return status
}

// writeJSON sends nothing if body cannot be encoded.
func writeJSON(w http.ResponseWriter, status int, body any) error {
	data, err := json.Marshal(body)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	// Either step fails only when the client has gone, and then there is no one to tell.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	w.WriteHeader(status)
	_, _ = w.Write(append(data, '\n'))
	return nil
}

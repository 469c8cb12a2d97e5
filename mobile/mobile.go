// Package mobile runs a client-only peer inside an Android or iOS app. It has only types that gomobile can bind,
// so it offers the HTTP API as strings. It opens no TCP port, which other apps on the phone could call.
package mobile

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/murmur-search/murmur"
	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/net/invitation"
)

// joinTime bounds a new peer's wait for its network, since a bound caller has no context to cancel.
const joinTime = 30 * time.Second

const livePath = "/v1/search/live"

// Peer is a running peer. Its methods are safe for concurrent use.
type Peer struct {
	peer    *murmur.Peer
	handler http.Handler
	ctx     context.Context
	stop    context.CancelFunc
}

// Start runs a peer on a folder of its own, until Stop. join is an invitation, or HOST:PORTs with commas between them.
// A peer that has run before needs none, and starts offline too.
func Start(dir, join string) (*Peer, error) {
	config := murmur.Config{Dir: dir, ClientOnly: true}
	if join = strings.TrimSpace(join); join != "" {
		config.Join = invitation.Split(join)
	}
	ctx, cancel := context.WithTimeout(context.Background(), joinTime)
	defer cancel()
	peer, err := murmur.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	p := &Peer{peer: peer}
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.handler = httpapi.InProcess(peer)
	return p, nil
}

// Stop ends the peer and its live searches. Writes that are not yet saved go on at the next Start.
func (p *Peer) Stop() error {
	p.stop()
	return p.peer.Close()
}

// Reply is what the HTTP API would answer. Body is JSON, also for an error.
type Reply struct {
	Status int
	Body   string
}

// Call makes one request, such as ("GET", "/v1/search?q=storm", ""). It can take 2 s, so keep it off the main thread.
func (p *Peer) Call(method, path, body string) *Reply {
	return p.serve(p.ctx, method, path, body, nil)
}

// Listener takes the events of a live search, one at a time.
type Listener interface {
	// OnEvent has the name and the JSON of a server-sent event. A search that is refused gives one "error", and ends.
	OnEvent(name, data string)
}

// Stream is a live search.
type Stream struct{ stop context.CancelFunc }

// Stop ends the search. An event that is being delivered may still arrive.
func (s *Stream) Stop() { s.stop() }

// Watch begins a live search. query is that of /v1/search/live, such as "q=%23storm".
func (p *Peer) Watch(query string, listener Listener) *Stream {
	ctx, cancel := context.WithCancel(p.ctx)
	go func() {
		defer cancel()
		if reply := p.serve(ctx, http.MethodGet, livePath+"?"+query, "", listener.OnEvent); reply.Body != "" {
			listener.OnEvent("error", reply.Body)
		}
	}()
	return &Stream{cancel}
}

func (p *Peer) serve(ctx context.Context, method, path, body string, onEvent func(string, string)) (reply *Reply) {
	request, err := http.NewRequestWithContext(ctx, method, path, strings.NewReader(body))
	switch {
	case err != nil:
		return failure(api.Errorf(api.ErrInvalid, "%w", err))
	case onEvent == nil && request.URL.Path == livePath:
		return failure(api.Errorf(api.ErrInvalid, "a live search has no end: use Watch"))
	case p.ctx.Err() != nil:
		return failure(api.Errorf(api.ErrUnavailable, "the peer has stopped"))
	}
	// A handler aborts a reply by a panic, which an HTTP server would catch.
	defer func() {
		if cause := recover(); cause != nil {
			reply = failure(api.Errorf(api.ErrUnavailable, "the reply has broken off: %v", cause))
		}
	}()
	w := &replyWriter{header: http.Header{}, status: http.StatusOK, onEvent: onEvent}
	p.handler.ServeHTTP(w, request)
	return w.reply()
}

func failure(err error) *Reply {
	w := &replyWriter{header: http.Header{}}
	httpapi.WriteError(w, err)
	return w.reply()
}

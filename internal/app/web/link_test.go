package web_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

// A link stands between the browser and a peer, and can be slow or lose what it carries.
type link struct {
	url  string // of the page, with its token
	peer http.Handler

	mu     sync.Mutex
	faults map[string]http.HandlerFunc // by the start of "METHOD /path"
}

func linkTo(t *testing.T, peer api.Peer) *link {
	t.Helper()
	return linkVia(t, serve(t, httpapi.Config{Peer: peer}))
}

func linkVia(t *testing.T, client *httpapi.Client) *link {
	t.Helper()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: client.Address()})
	proxy.ErrorHandler = func(w http.ResponseWriter, r *http.Request, _ error) { breakOff(w, r) }
	l := &link{peer: proxy, faults: map[string]http.HandlerFunc{}}
	l.url = serveSite(t, l) + "/#token=" + client.Token()
	return l
}

func (l *link) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	handler := l.peer
	l.mu.Lock()
	for route, fault := range l.faults {
		if strings.HasPrefix(r.Method+" "+r.URL.Path, route) {
			handler = fault
		}
	}
	l.mu.Unlock()
	handler.ServeHTTP(w, r)
}

// divert gives a route's requests to fault, until mend is called.
func (l *link) divert(route string, fault http.HandlerFunc) (mend func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.faults[route] = fault
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.faults, route)
	}
}

// breakOff gives no reply that the page can use. A connection that just closed would make the browser send the request again.
func breakOff(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }

func (l *link) loseReplies(route string) (mend func()) {
	return l.divert(route, func(w http.ResponseWriter, r *http.Request) {
		l.peer.ServeHTTP(httptest.NewRecorder(), r)
		breakOff(w, r)
	})
}

// hold keeps a route's requests waiting. arrived is closed at the first.
func (l *link) hold(route string) (arrived <-chan struct{}, release func()) {
	first, released := make(chan struct{}), make(chan struct{})
	announce := sync.OnceFunc(func() { close(first) })
	l.divert(route, func(w http.ResponseWriter, r *http.Request) {
		announce()
		select {
		case <-released:
			l.peer.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	})
	return first, func() { close(released) }
}

package web_test

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/httpapi"
	"github.com/murmur-search/murmur/internal/web"
)

func TestTheTokenGoesToNoOtherProgramOnThePeersPort(t *testing.T) {
	dir := t.TempDir()
	listen := func() *httpapi.Client {
		server := must(httpapi.Listen(dir, "127.0.0.1:0", httpapi.Config{Peer: &scriptedPeer{}, Page: web.Handler()}))
		t.Cleanup(func() { server.Close() })
		return server.Client()
	}
	link := linkVia(t, listen())
	page := open(t, link.url)
	// One passes the challenge on to the true peer, which is back on another port.
	for _, other := range []http.Handler{http.NotFoundHandler(), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen().Address()})} {
		page.sees("#peer-state", "connected")
		mend := link.divert("HEAD /", other.ServeHTTP)
		page.sees("#peer-state", "offline")
		mendRest := link.divert("GET /", func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/search" {
				t.Errorf("the other program got %q", r.Header.Get("Authorization"))
			}
			link.peer.ServeHTTP(w, r)
		})
		page.fill("#query", "storm")
		page.sees("#summary", "Could not ask: your peer does not answer")
		page.fill("#query", kb.Backspace)
		page.sees("#tips", "")
		mendRest()
		mend()
	}
}

package web_test

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/app/web"
)

func TestTheTokenGoesToNoOtherProgramOnThePeersPort(t *testing.T) {
	client := serve(t, httpapi.Config{Peer: &scriptedPeer{}})
	link := linkVia(t, client)
	page := open(t, link.url)
	passedOn := func(w http.ResponseWriter, r *http.Request) { // a true proof, from another port
		httpapi.AnswerChallenge(w, r, client.Token(), "127.0.0.1:1")
	}
	for _, other := range []http.HandlerFunc{http.NotFound, passedOn} {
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

func TestAnOpenPageAsksForTheTokenOfARestartedPeer(t *testing.T) {
	dir, config := t.TempDir(), httpapi.Config{Peer: &scriptedPeer{}, Page: web.Handler()}
	first := must(httpapi.Listen(dir, "127.0.0.1:0", config))
	page := open(t, linkVia(t, first.Client()).url)
	page.sees("#peer-state", "connected")
	first.Close()
	second := must(httpapi.Listen(dir, first.Client().Address(), config))
	defer second.Close()
	page.sees("#unlock-error", "new one")
	page.fill("#token", second.Client().Token()+kb.Enter)
	page.sees("#peer-state", "connected")
}

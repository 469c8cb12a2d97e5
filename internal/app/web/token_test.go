package web_test

import (
	"fmt"
	"io"
	"net"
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
	anothersProof := linkTo(t, &scriptedPeer{}).ServeHTTP
	for _, other := range []http.HandlerFunc{http.NotFound, anothersProof} {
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

func TestAnOpenPageTellsOfARestartedPeersNewAddress(t *testing.T) {
	dir, config := t.TempDir(), httpapi.Config{Peer: &scriptedPeer{}, Page: web.Handler()}
	first := must(httpapi.Listen(dir, "127.0.0.1:0", config))
	page := open(t, first.Client().PageURL())
	page.sees("#peer-state", "connected")
	first.Close()
	second := must(httpapi.Listen(dir, first.Client().Address(), config))
	defer second.Close()
	page.sees("#outage", "murmur page")
	open(t, second.Client().PageURL()).sees("#peer-state", "connected")
}

// leaveWorker has another program take a stopped peer's port. The user opens the page that the peer had,
// under its name and its address, and closes those tabs. The peer then starts again.
func leaveWorker(t *testing.T, worker string) *httpapi.Client {
	dir, config := t.TempDir(), httpapi.Config{Peer: &scriptedPeer{}, Page: web.Handler()}
	stopped := must(httpapi.Listen(dir, "127.0.0.1:0", config))
	stopped.Close()
	address := stopped.Client().Address()
	other := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/worker.js" {
			_, _ = io.WriteString(w, `<!doctype html><script>navigator.serviceWorker.register("/worker.js");
				navigator.serviceWorker.ready.then(() => window.ready = true)</script>`)
			return
		}
		w.Header().Set("Content-Type", "text/javascript")
		_, _ = io.WriteString(w, worker)
	})}
	port := must(net.Listen("tcp", address))
	go func() { _ = other.Serve(port) }()
	open(t, "about:blank")
	for _, url := range []string{"http://" + address, stopped.Client().PageURL()} {
		t.Run("while it is down", func(t *testing.T) { open(t, url).until("window.ready === true") })
	}
	other.Close()
	peer := must(httpapi.Listen(dir, address, config))
	t.Cleanup(func() { peer.Close() })
	return peer.Client()
}

func TestAnotherProgramsWorkerDoesNotServeTheNextRunsPage(t *testing.T) {
	peer := leaveWorker(t, `onfetch = (e) => e.respondWith(new Response("<p id=peer-state>taken", `+
		`{ headers: { "Content-Type": "text/html" } }))`)
	open(t, "http://"+peer.Address()).sees("#peer-state", "taken")
	open(t, peer.PageURL()).sees("#peer-state", "connected")
}

// The address is made by hand, on the origin that lasts.
func TestAnotherProgramsPageEndsWithItsTab(t *testing.T) {
	peer := leaveWorker(t, `let seen = ""; onfetch = (e) => { seen = e.request.headers.get("Authorization") ?? seen;
		if (e.request.url.endsWith("/seen")) e.respondWith(new Response(seen)) }`)
	page := open(t, "http://"+peer.Address()+"/#token="+peer.Token())
	page.sees("#peer-state", "connected")
	page.holds(`(fetch("/seen").then((r) => r.text()).then((s) => window.seen = s), true)`)
	page.until("window.seen !== undefined")
	if page.holds(fmt.Sprintf("window.seen.includes(%q)", peer.Token())) {
		t.Error("the other program's script has the new token")
	}
}

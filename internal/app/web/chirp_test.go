package web_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur"
)

// startGateway runs a closed network of three peers, and returns the address of the last one's gateway.
func startGateway(t *testing.T, sites ...string) string {
	config := murmur.Config{Listen: "127.0.0.1:0", Closed: true, Work: new(2), Gateway: "127.0.0.1:0"}
	config.GatewayOrigins = sites
	var peer *murmur.Peer
	for range 3 {
		var err error
		config.Dir = t.TempDir()
		if peer, err = murmur.Start(t.Context(), config); err != nil {
			t.Fatal(err)
		}
		closing := peer
		t.Cleanup(func() { closing.Close() })
		for status := (murmur.Status{}); status.Role != murmur.Storing; time.Sleep(20 * time.Millisecond) {
			status, _ = peer.Status(t.Context())
		}
		invitation, _ := peer.Invite(t.Context()) // a storing peer can always name itself
		config.Join = []string{invitation.Text}
	}
	return fmt.Sprint("http://", peer.GatewayAddr(), "/", peer.GatewayToken())
}

// serveChirp serves the example app from an origin of its own, which thus has a key of its own.
func serveChirp(t *testing.T) (origin string) {
	return serveSite(t, http.FileServer(http.Dir("../../..")))
}

func openChirp(t *testing.T, site, gateway string) *tab {
	p := open(t, site+"/examples/chirp-web/?gateway="+gateway)
	p.sees("#notice", "Nothing here yet")
	return p
}

func (p *tab) submit(form, text string) {
	p.t.Helper()
	p.fill(form+" input", text)
	p.press(kb.Enter)
}

func TestTheExampleAppShowsAThreadThroughAGateway(t *testing.T) {
	findBrowser(t)
	anns, bobs := serveChirp(t), serveChirp(t)
	gateway := startGateway(t, anns, bobs)
	const first, reply, answer = "#posts > li", "#posts > li > ol > li", "#posts > li > ol > li > ol > li"
	const markup = `By the <img src=x onerror="throw 1"> weir`

	ann := openChirp(t, anns, gateway)
	ann.submit("#name", "ann")
	ann.sees("#notice", "Your name is saved")
	ann.submit("#write", "Has the kingfisher come back?")
	ann.sees(first+" > .text", "kingfisher")

	bob := openChirp(t, bobs, gateway)
	bob.submit("#search", "site:nowhere")
	bob.sees("#notice", "no site: operator")
	bob.submit("#search", "KINGFISHER")
	bob.sees(first+" > b", "ann")
	bob.submit(first+" > form", markup)
	bob.sees(reply+" > .text", markup)

	ann.sees(reply+" > .text", markup)
	ann.do(chromedp.Reload())
	ann.sees(reply+" > .text", markup)
	ann.submit(reply+" > form", "Thank you")
	bob.sees(answer+" > .text", "Thank you")
	bob.sees(answer+" > b", "ann")
	bob.picture("chirp")

	ann.click("h1 a") // her own posts, and those that mention her
	ann.counts(first, 3)
	ann.click(first + " > a")
	ann.sees(answer+" > .text", "Thank you")
}

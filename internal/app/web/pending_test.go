package web_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur"
	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

// lonePeer is a real peer without a network, so that all of its writes stay pending.
func lonePeer(t *testing.T) *murmur.Peer {
	t.Helper()
	findBrowser(t)
	peer, err := murmur.Start(t.Context(), murmur.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Work: new(0)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { peer.Close() })
	return peer
}

// lossyPeer loses the reply to its first post.
type lossyPeer struct {
	api.Peer
	lost atomic.Bool
}

func (l *lossyPeer) Publish(ctx context.Context, draft api.Draft) (api.Receipt, error) {
	receipt, err := l.Peer.Publish(ctx, draft)
	if !l.lost.Swap(true) {
		err = httpapi.ErrUnreachable
	}
	return receipt, err
}

func TestAPendingPostIsMadeOnceOutlivesAReloadAndCanBeCancelled(t *testing.T) {
	page := open(t, serve(t, httpapi.Config{Peer: &lossyPeer{Peer: lonePeer(t)}}).PageURL())
	page.post("said once")
	page.sees("#compose-error", "it will not be posted twice")
	page.do(chromedp.Reload())
	page.sees("#open-pending", "1 pending")
	page.click("#open-compose")
	page.click("#publish")
	page.sees("#activity .badge", "pending")
	page.click("#open-pending")
	page.sees("#pending .text", "said once")
	page.counts("#pending li", 1)
	page.picture("pending")
	page.click("#pending button")
	page.sees("#none-pending", "Nothing is pending.")
	page.press(kb.Escape)
	page.counts("#open-pending", 0)
	page.counts("#activity li", 1)
	page.click("#activity span button")
	page.hasValue("#draft", "said once")
}

func TestACancelThatAPollOvertakesHasOneLine(t *testing.T) {
	link := linkTo(t, lonePeer(t))
	page := open(t, link.url)
	page.post("said once")
	page.sees("#activity .badge", "pending")
	noticed := make(chan struct{})
	link.divert("DELETE /v1/pending", func(w http.ResponseWriter, r *http.Request) {
		reply := httptest.NewRecorder()
		link.peer.ServeHTTP(reply, r)
		select {
		case <-noticed:
			w.WriteHeader(reply.Code)
			_, _ = reply.Body.WriteTo(w)
		case <-r.Context().Done():
		}
	})
	page.click("#open-pending")
	page.click("#pending button")
	page.sees("#activity", "It has been cancelled or deleted.")
	close(noticed)
	page.sees("#activity", "It is taken back.")
	page.want(`document.querySelectorAll("#activity li").length === 1`)
}

func TestASecondProfileEditKeepsAPendingRename(t *testing.T) {
	peer := lonePeer(t)
	page := open(t, serve(t, httpapi.Config{Peer: peer}).PageURL())
	page.click("#open-profile")
	page.fill("#username", "ada"+kb.Enter)
	page.sees("#open-pending", "1 pending")
	page.do(chromedp.Reload())
	page.click("#open-profile")
	page.hasValue("#username", "ada")
	// The rename comes from elsewhere, while the form is open.
	if _, err := peer.ChangeProfile(t.Context(), api.ProfileChange{Username: new("grace")}); err != nil {
		t.Fatal(err)
	}
	page.fill("#display-name", "Admiral"+kb.Enter)
	page.sees("#activity .badge", "pending")
	page.click("#open-pending")
	page.sees("#pending li:last-child .text", "@grace · Admiral")
}

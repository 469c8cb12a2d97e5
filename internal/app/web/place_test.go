package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/app/localnet"
)

// timeline returns the posts numbered from newest down to 1, by five authors in turn.
func timeline(newest int) (posts []api.Post) {
	for n := newest; n > 0; n-- {
		name := fmt.Sprint("post ", n)
		posts = append(posts, api.Post{ID: name, Author: strings.Repeat(fmt.Sprint(n%5), 64), Time: time.Unix(int64(n), 0), Text: name + "."})
	}
	return posts
}

// readAt searches a timeline of 60 posts, and scrolls to the 30th, which is on the second page.
func readAt(t *testing.T) (peer *scriptedPeer, page *tab, stillThere func()) {
	t.Helper()
	peer = &scriptedPeer{answers: map[string]api.Answer[api.Post]{}, live: make(chan api.Post, 1)}
	peer.setPages("news", timeline(60))
	page = openScripted(t, peer)
	page.fill("#query", "news")
	page.click("#more")
	page.counts("#results li", 40)
	page.holds(`(window.card = document.querySelector("#results li:nth-child(30)")).scrollIntoView({block: "center"})`)
	page.until(`(window.place = card.getBoundingClientRect().top) && scrollY > 0`)
	return peer, page, func() {
		t.Helper()
		page.until(`card.isConnected && Math.abs(card.getBoundingClientRect().top - place) < 2`)
	}
}

func TestBackKeepsThePlaceAndTheFocus(t *testing.T) {
	peer, page, stillThere := readAt(t)
	peer.setPages("from:"+timeline(60)[29].Author, timeline(1))
	page.click("#results li:nth-child(30) .who")
	page.counts("#results li", 1)
	page.focusIsOn("#summary")
	page.holds("history.back()")
	page.counts("#results li", 40)
	stillThere()
	page.focusIsOn("#results li:nth-child(30) .who")
	page.click("#more")
	page.counts("#results li", 60)
}

func TestBackLeavesPeopleInTheirOrder(t *testing.T) {
	page := openScripted(t, &scriptedPeer{people: []api.Profile{{Key: strings.Repeat("a", 64), Username: "ada"}, {Key: stranger, Username: "adam"}}})
	page.fill("#query", "@ad")
	page.click("#results li:nth-child(2) .who")
	page.sees("#summary", "Could not ask")
	page.holds("history.back()")
	page.sees("#summary", "2 people")
	page.press(kb.ArrowUp)
	page.focusIsOn(`#results li:first-child[data-author^="aaaa"]`)
}

func TestMutingKeepsThePlace(t *testing.T) {
	_, page, stillThere := readAt(t)
	page.click("#results li:nth-child(30) .mute")
	page.counts("#results .muted-badge", 8)
	page.counts("#results .text", 32)
	stillThere()
	page.picture("muted")
	page.press(kb.Enter)
	page.counts("#results .text", 40)
	stillThere()
}

func TestWhatCameWhileTheTabWasHiddenIsFetched(t *testing.T) {
	peer, page, stillThere := readAt(t)
	page.setHidden(true)
	peer.setPages("news", timeline(120))
	page.setHidden(false)
	page.sees("#newer", "Show 60 new posts")
	page.inView("#newer")
	stillThere()
	page.click("#newer")
	page.counts("#results li", 100)

	page.setHidden(true)
	peer.setPages("news", timeline(500))
	page.setHidden(false)
	page.sees("#results li:first-child", "post 500.")
	page.sees("#summary", "20 posts so far")
}

func TestAFailureIsShownWhereTheMemberLooks(t *testing.T) {
	peer, page, _ := readAt(t)
	peer.mu.Lock()
	clear(peer.answers)
	peer.outcomes = make(chan error, 1)
	peer.mu.Unlock()
	peer.outcomes <- api.Errorf(api.ErrDiskFull, "the disk is full")
	page.click("#results li:nth-child(30) .mute")
	page.sees("#activity li", "Not confirmed: it may have gone through. The disk is full.")
	page.inView("#activity li")
	page.click("#more")
	page.sees("#summary-below", "Could not ask")
	page.inView("#summary-below")
	page.picture("failures")
}

func TestAPartialAnswerIsAskedForAgain(t *testing.T) {
	missing := []api.ShardAnswer{{Term: "news", State: api.Missing}}
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{"news": {Partial: true, Shards: missing, Results: timeline(1)}}}
	page := openScripted(t, peer)
	page.fill("#query", "news")
	page.sees("#summary", "Partial: 1 post")
	peer.setPages("news", timeline(3))
	page.sees("#summary", "3 posts ·")
}

func TestTheBoxIsOnPeopleOnlyWhileItHoldsAnAtSign(t *testing.T) {
	page := openScripted(t, &scriptedPeer{})
	on := func(kind string) { t.Helper(); page.until(script(`location.hash.startsWith(%s)`, "#"+kind)) }
	page.fill("#query", "@ada")
	on("people=%40ada")
	page.do(chromedp.Reload())
	page.fill("#query", "storm")
	on("posts=storm")
	page.click(`[value="people"]`)
	page.fill("#query", "ada l")
	on("people=ada+l")
}

func TestHashtagLinksFollowTheIndex(t *testing.T) {
	page := openScripted(t, &scriptedPeer{answers: map[string]api.Answer[api.Post]{
		"tags": {Results: postsOf("🌊 example.org/#part #one#two #_ ＃地震")},
	}})
	page.fill("#query", "tags")
	page.until(`[...document.querySelectorAll("#results .text a")].map((link) => link.text).join() === "#one,#two,＃地震"`)
	page.sees("#results .text", "🌊 example.org/#part #one#two #_ ＃地震")
}

func TestDialogsAndTheNewPostsButtonFitAPhone(t *testing.T) {
	peer := &scriptedPeer{live: make(chan api.Post, 1), answers: map[string]api.Answer[api.Post]{"news": {Results: timeline(3)}}}
	for n := range 10 {
		peer.muted = append(peer.muted, strings.Repeat(fmt.Sprint("a", n), 32))
	}
	page := openScripted(t, peer)
	page.do(chromedp.EmulateViewport(320, 480, chromedp.EmulateMobile, chromedp.EmulateTouch))
	page.fill("#query", "news")
	page.counts("#results li", 3)
	page.press(kb.ArrowDown)
	peer.live <- postsOf("fresh")[0]
	page.inView("#newer")
	page.until(`document.querySelector("#newer").getBoundingClientRect().top > document.querySelector("#account").getBoundingClientRect().bottom`)
	page.picture("phone-newer")
	page.click("#open-profile")
	page.counts("#muted li", 10)
	page.inView("#profile-dialog")
	page.picture("phone-dialog")
}

func TestAMissingWordIsReadableInTheRing(t *testing.T) {
	view := localnet.View{Peers: []localnet.PeerView{{Peer: "you", State: localnet.Running}}}
	page := open(t, serve(t, httpapi.Config{
		Peer:   &scriptedPeer{answers: map[string]api.Answer[api.Post]{"storm": {Partial: true, Shards: []api.ShardAnswer{{Term: "storm", State: api.Missing}}}}},
		Routes: map[string]httpapi.Route{"GET /v1/network": func(*http.Request) (int, any, error) { return http.StatusOK, view, nil }},
	}).PageURL())
	page.do(chromedp.EmulateViewport(320, 800, chromedp.EmulateMobile, chromedp.EmulateTouch))
	page.fill("#query", "storm")
	page.sees("#ring .missing", "storm (missing)")
	// A line through the word would get the word's pale outline, and wipe it out.
	page.until(`getComputedStyle(document.querySelector("#ring .missing")).textDecorationLine === "none"`)
	page.picture("phone-ring")
}

func TestTheButtonsShowOnlyOnceTheNetworkViewHasWidenedThePage(t *testing.T) {
	slowView := func(*http.Request) (int, any, error) {
		time.Sleep(time.Second)
		return http.StatusOK, localnet.View{Peers: []localnet.PeerView{{Peer: "you", State: localnet.Running}}}, nil
	}
	page := open(t, serve(t, httpapi.Config{Peer: &scriptedPeer{}, Routes: map[string]httpapi.Route{"GET /v1/network": slowView}}).PageURL())
	page.sees("#open-profile", "")
	if page.holds(`document.querySelector("#network").hidden`) {
		t.Error("the buttons show where they will not stay")
	}
}

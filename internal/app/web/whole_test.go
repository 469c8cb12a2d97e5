package web_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
)

// Post finds what the query "post:ID" is answered with.
func (s *scriptedPeer) Post(ctx context.Context, id string) (api.Answer[api.Post], error) {
	return s.Search(ctx, api.Request{Query: "post:" + id})
}

func (s *scriptedPeer) setPeople(people ...api.Profile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.people = people
}

// following opens a search for "news", whose stream is open once it returns.
func following(t *testing.T, posts []api.Post) (*scriptedPeer, *tab) {
	t.Helper()
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{"news": {}}, events: make(chan streamed)}
	peer.setPages("news", posts)
	page := openScripted(t, peer)
	page.fill("#query", "news")
	peer.events <- streamed{Event: api.Event{Kind: api.EventCurrent}}
	return peer, page
}

func (s *scriptedPeer) stream(posts ...api.Post) {
	for _, post := range posts {
		s.events <- streamed{Event: api.Event{Kind: api.EventPost, Post: post}}
	}
}

func TestBackShowsNoOlderProfile(t *testing.T) {
	ana := api.Profile{Key: stranger, Username: "ana", DisplayName: "Old Name", Bio: "Old Street", Version: 1}
	peer := &scriptedPeer{profile: ana}
	peer.setPeople(ana, api.Profile{Key: strings.Repeat("b", 64), Username: "anabo", Bio: "about to leave", Version: 1})
	link := linkTo(t, peer)
	page := open(t, link.url)
	page.fill("#query", "@ana")
	page.click("#results .who")
	page.sees("#summary", "Could not ask")
	ana.DisplayName, ana.Bio, ana.Version = "New Name", "no address", 2
	peer.setPeople(ana)
	page.fill("#query", "@an")
	page.sees("#results", "no address")

	_, release := link.hold("GET /v1/people")
	page.holds("history.go(-2)")
	page.hasValue("#query", "@ana")
	if page.holds(`document.querySelector("#results").textContent.includes("Old")`) {
		t.Error("Back shows the older profile")
	}
	release()
	page.sees("#summary", "1 person")
}

func TestBackShowsNoOlderNameOnAPost(t *testing.T) {
	ana := api.Profile{Key: stranger, Username: "ana", DisplayName: "Old Name", Version: 1}
	peer := &scriptedPeer{profile: ana, answers: map[string]api.Answer[api.Post]{"news": {Results: postsOf("hello")}}}
	ana.DisplayName, ana.Version = "New Name", 2
	peer.setPeople(ana)
	page := openScripted(t, peer)
	page.fill("#query", "news")
	page.sees("#results .name", "Old Name")
	page.click("#results .who")
	page.sees("#summary", "Could not ask")
	page.fill("#query", "@ana")
	page.sees("#results .name", "New Name")
	page.holds("history.go(-2)")
	page.sees("#results .text", "hello")
	page.sees("#results .name", "New Name")
}

func TestLiveLooksAfterWhatTheStreamDoesNot(t *testing.T) {
	all := timeline(29)
	peer, page := following(t, all[:25])
	page.click("#more")
	page.sees("#summary", "25 posts ·")
	// An import of four old posts, and a delete on the second page.
	peer.setPages("news", slices.Delete(all, 22, 23))
	page.sees("#summary", "28 posts ·")
	page.until(`!document.querySelector("#results").textContent.includes("post 7.")`)
}

func TestGoingOverAListDoesNotLengthenIt(t *testing.T) {
	peer, page := following(t, timeline(60))
	peer.setPages("news", timeline(61))
	page.sees("#results li:first-child", "post 61.")
	page.sees("#summary", "21 posts so far")
	page.click("#more")
	page.counts("#results li", 41)
}

func TestHolesThatABurstLeavesAreFilled(t *testing.T) {
	peer, page := following(t, nil)
	burst := timeline(90)
	peer.stream(burst[89], burst[0])
	page.counts("#results li", 2)
	// The search after the lull is too soon to hold them all.
	peer.setPages("news", slices.Delete(slices.Clone(burst), 30, 60))
	peer.events <- streamed{Event: api.Event{Kind: api.EventSkipped}}
	page.counts("#results li", 60)
	peer.setPages("news", burst)
	page.sees("#summary", "90 posts ·")
}

func TestAPostThatIsOpenAloneLeavesWhenItIsDeleted(t *testing.T) {
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{"post:slip": {Results: postsOf("slip")}}}
	page := openScripted(t, peer)
	page.fill("#query", "post:slip")
	page.counts("#results li", 1)
	peer.setAnswer("post:slip", api.Answer[api.Post]{})
	page.sees("#summary", "There is no such post.")
}

func TestAFreshPostThatIsDeletedWhileTheTabIsHiddenLeaves(t *testing.T) {
	peer, page := following(t, timeline(1))
	peer.stream(postsOf("a slip")...)
	page.counts("#results li", 2)
	page.setHidden(true)
	page.setHidden(false)
	page.sees("#summary", "1 post ·")
}

func TestAMatchIsNotHeldBackFromAnEmptyList(t *testing.T) {
	peer, page := following(t, timeline(1))
	peer.setPages("news", timeline(2))
	page.press(kb.ArrowDown)
	peer.stream(timeline(2)[0])
	page.sees("#newer", "Show 1 new post")
	peer.setPages("news", timeline(2)[:1])
	peer.events <- streamed{Event: api.Event{Kind: api.EventDeleted, ID: "post 1"}}
	page.sees("#results li", "post 2.")
}

func TestAMuteIsNamedAndAnUnmuteFromElsewhereRestoresAll(t *testing.T) {
	shards := []api.ShardAnswer{{Term: "from:" + stranger, State: api.Responded}}
	peer := &scriptedPeer{muted: []string{stranger}, answers: map[string]api.Answer[api.Post]{"from:@ana": {Shards: shards}, "news": {}}}
	page := openScripted(t, peer)
	page.click("#live")
	page.fill("#query", "from:@ana")
	page.sees("#summary", "Muted, so their posts are hidden")
	page.fill("#query", "news")
	page.sees("#summary", "unless it is by someone whom you have muted")
	peer.setPages("news", timeline(5))
	if err := peer.SetMutedAs(t.Context(), "", stranger, false); err != nil {
		t.Fatal(err)
	}
	page.sees("#summary", "5 posts ·")
}

func TestAPostWhoseDeleteIsCancelledElsewhereIsShownAgain(t *testing.T) {
	for _, isWatched := range []bool{true, false} {
		peer := withOutbox()
		peer.setPages("walrus", postsOf("walrus"))
		peer.setPages("post:walrus", postsOf("walrus"))
		page := open(t, linkTo(t, peer).url)
		page.fill("#query", "walrus")
		page.click("#results .delete")
		page.click("#confirm")
		page.sees("#open-pending", "1 pending")
		page.counts("#results li", 0)
		if !isWatched {
			page.click(`#activity [aria-label="Dismiss"]`)
		}
		peer.setOutbox()
		page.sees("#summary", "1 post ·")
	}
}

func TestAPageThatRanOutOfTimeRemovesNothing(t *testing.T) {
	posts := timeline(3)
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{"news": {Results: posts, Next: new("2")}}}
	page := openScripted(t, peer)
	page.fill("#query", "news")
	page.counts("#results li", 3)
	peer.setAnswer("news", api.Answer[api.Post]{Results: posts[2:], Partial: true, Next: new("2")})
	page.click("#live")
	page.sees("#summary", "Partial: 3 posts")
}

func TestFromMeShowsNothingOfThePreviousIdentity(t *testing.T) {
	peer := &scriptedPeer{
		answers:    map[string]api.Answer[api.Post]{"from:me": {Results: timeline(3)}},
		identities: []api.Identity{{Name: "default", Key: stranger}, {Name: "work", Key: strings.Repeat("ab", 32)}},
	}
	link := linkTo(t, peer)
	page := open(t, link.url)
	page.fill("#query", "from:me")
	page.counts("#results li", 3)
	link.divert("GET /v1/search", breakOff)
	page.useIdentity("work")
	page.sees("#summary", "Could not ask")
	page.counts("#results li", 0)
}

package web_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/murmur-search/murmur/internal/api"
)

// feedPeer pages through one list of posts, and heeds until:. Without a list its shard is missing.
type feedPeer struct {
	*scriptedPeer
	posts atomic.Pointer[[]api.Post]
}

func (f *feedPeer) Search(_ context.Context, request api.Request) (answer api.Answer[api.Post], _ error) {
	posts := f.posts.Load()
	if posts == nil {
		return api.Answer[api.Post]{Partial: true, Shards: []api.ShardAnswer{{Term: "news", State: api.Missing}}}, nil
	}
	until, err := time.Parse(time.RFC3339, strings.TrimPrefix(strings.Fields(request.Query)[0], "until:"))
	rest := slices.DeleteFunc(slices.Clone(*posts), func(p api.Post) bool { return err == nil && !p.Time.Before(until) })
	rest = rest[1+slices.IndexFunc(rest, func(p api.Post) bool { return p.ID == request.Cursor }):]
	if answer.Results = rest[:min(len(rest), api.DefaultLimit)]; len(rest) > api.DefaultLimit {
		answer.Next = &rest[api.DefaultLimit-1].ID
	}
	return answer, nil
}

func openFeed(t *testing.T, posts []api.Post) (*feedPeer, *tab) {
	t.Helper()
	peer := &feedPeer{scriptedPeer: &scriptedPeer{}}
	peer.posts.Store(&posts)
	page := open(t, linkTo(t, peer).url)
	page.fill("#query", "news")
	page.counts("#results li", min(len(posts), api.DefaultLimit))
	return peer, page
}

func TestAListIsMendedWhileTooManyNewPostsWait(t *testing.T) {
	peer, page := openFeed(t, slices.Delete(timeline(60), 5, 6))
	page.holds(`scrollTo(0, 900)`)
	peer.posts.Store(new(timeline(400)))
	page.askAgain()
	page.sees("#newer", "Show new posts")
	page.counts("#results li", api.DefaultLimit+1)
	peer.posts.Store(nil)
	page.askAgain()
	page.sees("#summary", "Partial")
	peer.posts.Store(new(timeline(400)))
	page.sees(`#summary[class=""]`, "posts so far")
	page.sees("#newer", "Show new posts")
}

func TestBackDuringAnOutageShowsNoPostThatMayBeDeleted(t *testing.T) {
	peer, page := openFeed(t, timeline(3))
	page.holds(`location.hash = "people=ada"`)
	page.sees("#summary", "Nothing matches")
	peer.posts.Store(nil)
	page.holds(`history.back()`)
	page.sees("#summary", "too few")
	page.want(`!document.querySelector("#results li")`)
	peer.posts.Store(new(timeline(2)))
	page.counts("#results li", len(timeline(2)))
}

func TestBackAfterAWhileShowsNothingUntilItIsConfirmed(t *testing.T) {
	peer := &feedPeer{scriptedPeer: &scriptedPeer{}}
	peer.posts.Store(new(timeline(3)))
	link := linkTo(t, peer)
	page := open(t, link.url)
	page.fill("#query", "news")
	page.counts("#results li", 3)
	page.holds(`location.hash = "people=ada"`)
	page.sees("#summary", "Nothing matches")
	peer.posts.Store(new(timeline(2)))
	page.holds(`((now) => { Date.now = () => now() + 10000 })(Date.now)`)
	asked, release := link.hold("GET /v1/search")
	page.holds(`history.back()`)
	receive(page, asked)
	page.want(`!document.body.innerText.includes("post 3.")`)
	release()
	page.until(`document.body.innerText.includes("post 2.")`)
	page.want(`!document.body.innerText.includes("post 3.")`)
}

func TestASuggestionGoesWithItsLastResult(t *testing.T) {
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{"ferry": {Suggestions: []string{"ferries"}}}}
	page := openScripted(t, peer)
	page.fill("#query", "ferry")
	page.sees("#suggestions", "ferries")
	peer.setAnswer("ferry", api.Answer[api.Post]{Shards: []api.ShardAnswer{{Term: "again", State: api.Responded}}})
	page.askAgain()
	page.sees("#shards", "again")
	page.until(`!document.querySelector("#suggestions a")`)
}

func TestAFirstPostLeadsToItsThread(t *testing.T) {
	_, page := withTwoPosts(t)
	page.counts("#results li", 2)
	page.want(`document.querySelector('#results a[href="#posts=thread%3Afirst"]')`)
}

func TestTheDialogOfAReplyFitsAPhone(t *testing.T) {
	_, page := openFeed(t, postsOf(strings.Repeat("a long post ", 20)))
	page.do(chromedp.EmulateViewport(320, 640, chromedp.EmulateMobile, chromedp.EmulateTouch))
	page.holds(`document.querySelector("#results .answer").click()`)
	page.sees("#no-reply", "")
	page.want(`[document.querySelector("#no-reply")].every((b) => b.scrollWidth <= b.clientWidth)`)
}

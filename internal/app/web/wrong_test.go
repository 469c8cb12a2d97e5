package web_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
)

func TestADeletedPostGoesWhileTooManyNewOnesWait(t *testing.T) {
	peer, page, stillThere := readAt(t)
	posts := slices.DeleteFunc(timeline(400), func(p api.Post) bool { return p.ID == "post 30" })
	peer.setPages("news", posts)
	for _, post := range posts {
		peer.setAnswer("post:"+post.ID, api.Answer[api.Post]{Results: []api.Post{post}})
	}
	peer.setAnswer("post:post 30", api.Answer[api.Post]{})
	peer.setAnswer("post:post 32", api.Answer[api.Post]{Partial: true})
	page.holds(`document.dispatchEvent(new Event("searchagain"))`)
	page.sees("#newer", "Show new posts")
	page.until(`!document.querySelector("#results").textContent.includes("post 30.")`)
	page.counts("#results li", 39)
	stillThere()
}

// pagingPeer gives its people a page at a time.
type pagingPeer struct{ *scriptedPeer }

func (p pagingPeer) People(_ context.Context, request api.Request) (answer api.Answer[api.Profile], err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	from, _ := strconv.Atoi(request.Cursor) // the first page has none
	to := min(from+api.DefaultLimit, len(p.people))
	if answer.Results = slices.Clone(p.people[from:to]); to < len(p.people) {
		answer.Next = new(strconv.Itoa(to))
	}
	return answer, nil
}

func TestBackKeepsAPersonWhomAnotherHasPushedToTheNextPage(t *testing.T) {
	var people []api.Profile
	for i := range 140 {
		people = append(people, api.Profile{Key: fmt.Sprintf("%064x", i), Username: fmt.Sprintf("ana%03d", i), Version: 1})
	}
	peer := pagingPeer{&scriptedPeer{}}
	peer.setPeople(people...)
	page := open(t, linkTo(t, peer).url)
	page.fill("#query", "@ana")
	page.click("#more")
	page.counts("#results li", 40)
	page.click("#results li:nth-child(30) .who")
	page.counts("#results li", 0)

	// Two have become familiar, and one has left.
	peer.setPeople(slices.Concat(people[138:], people[1:138])...)
	page.holds("history.back()")
	page.sees("#results", "ana139")
	page.until(`!document.querySelector("#results").textContent.includes("ana000")`)
	if !page.holds(`document.querySelector("#results li:nth-child(39)").textContent.includes("ana039")`) {
		t.Error("the last person has lost their place")
	}
}

func TestARemovedIdentitysDraftPassesToNobody(t *testing.T) {
	peer := twoIdentities(t)
	page := open(t, linkTo(t, peer).url)
	page.useIdentity("work")
	page.click("#open-compose")
	page.fill("#draft", "from my desk")
	page.press(kb.Escape)
	page.confirmStep("the identity")
	page.sees("#activity li", "secret is erased")
	page.press(kb.Escape)
	page.click("#open-compose")
	page.click("#publish")
	page.until(`document.querySelector("#compose-error").textContent || !document.querySelector("#draft").value`)
	wantPending(t, peer)

	page.choose("#post-as", "default")
	page.click("#publish")
	page.sees("#activity li", "from my desk")
	wantPending(t, peer, "post by default")
}

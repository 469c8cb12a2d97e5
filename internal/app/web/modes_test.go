package web_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

// followingPeer has a list of follows that a test sets, and leaves each change pending.
type followingPeer struct {
	*outboxPeer
	list atomic.Pointer[api.Follows] // nil while it cannot be read
}

func (f *followingPeer) Follows(context.Context, string) (api.Follows, error) {
	if list := f.list.Load(); list != nil {
		return *list, nil
	}
	return api.Follows{}, api.ErrSetUnread
}

func (f *followingPeer) SetFollowed(context.Context, string, string, bool) (api.FollowReceipt, error) {
	f.outbox.Store(&[]api.PendingWrite{{ID: "entry", Kind: api.DeleteWrite, Key: f.identities[0].Key}})
	return api.FollowReceipt{State: api.Pending}, nil
}

func openFollowing(t *testing.T, list *api.Follows) (*followingPeer, *tab) {
	peer := &followingPeer{outboxPeer: withOutbox()}
	peer.identities[0].Key = strings.Repeat("1", 64)
	peer.list.Store(list)
	peer.setAnswer("storm", api.Answer[api.Post]{Results: postsOf("storm")})
	return peer, open(t, serve(t, httpapi.Config{Peer: peer}).PageURL()+"&posts=storm")
}

func TestAPendingUnfollowIsNamedAndItsLineEnds(t *testing.T) {
	for outcome, want := range map[string]struct {
		left  []string
		label string
	}{"saved": {nil, "Follow"}, "cancelled": {[]string{stranger}, "Unfollow"}} {
		t.Run(outcome, func(t *testing.T) {
			peer, page := openFollowing(t, &api.Follows{Keys: []string{stranger}})
			page.sees("#results .follow-key", "Unfollow")
			page.click("#results .follow-key")
			page.sees("#activity .badge", "pending")
			page.click("#open-pending")
			page.sees("#pending .text", "No longer following")
			page.press(kb.Escape)

			peer.list.Store(&api.Follows{Keys: want.left})
			peer.setOutbox()
			page.sees("#activity .badge", outcome)
			page.until(script(`document.querySelector("#results .follow-key").textContent === %s`, want.label))
		})
	}
}

func TestFollowsThatCannotBeReadAreNotCalledNone(t *testing.T) {
	peer, page := openFollowing(t, nil)
	page.sees("#results .follow-key:disabled", "")
	page.click("#open-profile")
	page.sees("#follows-count", "cannot be read")

	peer.list.Store(&api.Follows{Keys: []string{stranger}, Gap: api.GapLost, GapUntil: time.Now()})
	page.sees("#follows-count", "1, and some may be lost")
	page.sees("#results .follow-key:enabled", "Unfollow")
}

func TestAnExactSearchSaysSoAndEndsWithItsQuery(t *testing.T) {
	peer := withOutbox()
	peer.setAnswer("cancel", api.Answer[api.Post]{})
	peer.setAnswer("storm", api.Answer[api.Post]{Results: postsOf("storm")})
	page := open(t, serve(t, httpapi.Config{Peer: peer}).PageURL()+"&posts=cancel&exact=true")
	page.sees("#forms", "Exact words only")
	page.sees("#forms a", "other forms")
	page.fill("#query", "storm")
	page.sees("#results .text", "storm")
	page.fill("#query", "cancel")
	page.until(`location.hash === "#posts=cancel"`)
}

func TestTheSwitchForFollowsFiltersOnlyWhileItShows(t *testing.T) {
	peer := scriptThread(api.Answer[api.Post]{})
	page := open(t, serve(t, httpapi.Config{Peer: peer}).PageURL())
	page.click("#circle")
	page.do(chromedp.Focus("#query"))
	page.press(kb.End + "storm")
	page.until(`location.hash === "#posts=from%3Afollowing+AND+storm" && document.querySelector("#circle").checked`)

	page.click(`input[value="people"]`)
	page.until(`location.hash === "#people=storm"`)

	page.click(`input[value="posts"]`)
	page.fill("#query", "from:following storm")
	page.click("#circle:checked")
	page.hasValue("#query", "storm")

	page.fill("#query", "thread:"+threadID("first"))
	page.showsTree("0 first")
	page.until(`!document.querySelector("#circle").checkVisibility()`)
}

func TestANewPostInPlaceOfAnUnsentReplyIsNoReply(t *testing.T) {
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{"storm": {Results: postsOf("storm")}}}
	page := openScripted(t, peer)
	page.fill("#query", "storm")
	page.click("#results .answer")
	page.fill("#draft", "So it is")
	page.press(kb.Escape)
	page.click("#open-compose")
	page.sees("#compose-title", "Reply")
	page.fill("#draft", "Something else")
	page.sees("#compose-title", "New post")
}

func TestAnEarlyReplyOfALongThreadStandsUnderItsParent(t *testing.T) {
	peer := scriptThread(api.Answer[api.Post]{})
	first, opened := threadID("first"), threadID("c")
	for _, post := range []api.Post{replyOf("a", "first"), replyOf("b", "a"), replyOf("c", "b")} {
		peer.posts[post.ID] = post
	}
	query := "root:" + first + " OR reply:" + first + " OR reply:" + opened
	late := replyOf("late", "first")
	late.Time = late.Time.Add(time.Minute)
	page := api.Answer[api.Post]{Results: []api.Post{late}, Next: new("more")}
	peer.answers[query], peer.answers[query+"more"] = page, page
	open(t, serve(t, httpapi.Config{Peer: peer}).PageURL()+"&posts=thread:"+first+"/"+opened).
		showsTree("0 first", "1 a", "2 b", "3 c", "1 late")
}

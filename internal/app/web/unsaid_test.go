package web_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/data/posting"
)

func TestBackReturnsToAQueryThatWasReadBeforeAWordWasAdded(t *testing.T) {
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{}}
	peer.setPages("kayak", postsOf("any kayak"))
	peer.setPages("kayak red", postsOf("a red kayak"))
	page := openScripted(t, peer)
	page.fill("#query", "kayak")
	page.sees("#results .text", "any kayak")
	time.Sleep(1100 * time.Millisecond) // the time to read it
	page.press(" ")
	time.Sleep(400 * time.Millisecond) // the space alone is searched for
	page.press("red" + kb.Enter)
	page.sees("#results .text", "a red kayak")
	page.holds("history.back()")
	page.hasValue("#query", "kayak")
}

func TestAnEmptyListWhoseReplicasAreDownOffersNoMore(t *testing.T) {
	down := api.Answer[api.Post]{Partial: true, Shards: []api.ShardAnswer{{State: api.Missing}}, Next: new("2")}
	page := openScripted(t, &scriptedPeer{answers: map[string]api.Answer[api.Post]{"down": down}})
	page.fill("#query", "down")
	page.sees("#more", "Try again")
}

func TestWithdrawingAListAsksFirst(t *testing.T) {
	page := open(t, linkTo(t, withOutbox()).url)
	page.click("#open-profile")
	page.sees("#muted-section", "stays public")
	page.click("#withdraw-mutes")
	page.sees("#confirm-title", "Withdraw")
	page.counts("#activity li", 0)
}

func TestAFirstFollowSaysThatItMakesAnIdentity(t *testing.T) {
	page := openScripted(t, &scriptedPeer{answers: map[string]api.Answer[api.Post]{"all": {Results: postsOf("x")}}})
	page.fill("#query", "all")
	page.click("#results .follow-key:enabled")
	page.sees("#confirm-text", "makes a new identity")
}

// sharedListPeer has a list of follows that another device changes.
type sharedListPeer struct {
	*outboxPeer
	follows atomic.Pointer[api.Follows]
}

func (f *sharedListPeer) Follows(context.Context, string) (api.Follows, error) {
	return *f.follows.Load(), nil
}

func TestATimelineLearnsOfAnotherDevicesFollow(t *testing.T) {
	peer, posts := &sharedListPeer{outboxPeer: withOutbox()}, postsOf("from a new friend")
	posts[0].Author = strings.Repeat("7", len(stranger))
	peer.follows.Store(&api.Follows{})
	peer.setAnswer("from:following", api.Answer[api.Post]{Results: posts})
	page := open(t, serve(t, httpapi.Config{Peer: peer}).PageURL())
	page.fill("#query", "from:following")
	page.sees("#results .follow-key:enabled", "Follow")
	peer.follows.Store(&api.Follows{Keys: []string{posts[0].Author}})
	page.sees("#results .follow-key", "Unfollow")
	page.want(`performance.now() < 55_000`) // any page reads the list again after a minute
}

func TestAnyListLearnsOfAnotherDevicesFollow(t *testing.T) {
	peer, posts := &sharedListPeer{outboxPeer: withOutbox()}, postsOf("from a new friend")
	posts[0].Author = strings.Repeat("7", len(stranger))
	peer.follows.Store(&api.Follows{})
	peer.setAnswer("friend", api.Answer[api.Post]{Results: posts})
	page := open(t, serve(t, httpapi.Config{Peer: peer}).PageURL())
	page.fill("#query", "friend")
	page.sees("#results .follow-key:enabled", "Follow")
	peer.follows.Store(&api.Follows{Keys: []string{posts[0].Author}})
	page.sees("#results .follow-key", "Unfollow")
	page.want(`performance.now() < 55_000`)
}

func TestALoneWordThatFindsNothingIsToldWhatHelps(t *testing.T) {
	page := openScripted(t, &scriptedPeer{answers: map[string]api.Answer[api.Post]{
		"lbirary": {}, "#astro": {}, "town lbirary": {}, "feries": {Suggestions: []string{"ferries"}},
	}})
	for _, query := range []string{"lbirary", "#astro"} {
		page.fill("#query", query)
		page.sees("#suggestions", "add another word")
		page.fill("#query", "feries")
		page.sees("#suggestions", "These have results")
	}
	page.fill("#query", "town lbirary")
	page.sees("#summary", "Nothing matches")
	time.Sleep(500 * time.Millisecond) // for its suggestions
	page.want(`document.querySelector("#suggestions").textContent === ""`)
}

func TestAnotherProgramsPendingUnfollowIsNamed(t *testing.T) {
	unfollow := api.PendingWrite{ID: "entry", Kind: api.DeleteWrite, Labels: []string{api.FollowsLabel}}
	page := open(t, linkTo(t, withOutbox(unfollow)).url)
	page.click("#open-pending")
	page.sees("#pending .text", "A change to whom you follow")
}

// removingPeer saves an unfollow's delete at once, and has its removal wait for the rate.
type removingPeer struct{ *followingPeer }

func (r removingPeer) SetFollowed(context.Context, string, string, bool) (api.FollowReceipt, error) {
	r.list.Store(&api.Follows{})
	r.outbox.Store(&[]api.PendingWrite{{
		ID: "removal", Kind: api.PostWrite, Key: r.identities[0].Key, Labels: []string{posting.UnfollowsLabel},
		Waiting: api.ForRate, Cancellable: true,
	}})
	return api.FollowReceipt{State: api.Pending}, nil
}

func (r removingPeer) Cancel(context.Context, string) (api.State, error) {
	r.setOutbox()
	return api.Cancelled, nil
}

func TestCancellingTheRestOfAnUnfollowSaysThatItStands(t *testing.T) {
	peer := &followingPeer{outboxPeer: withOutbox()}
	peer.identities[0].Key = strings.Repeat("1", 64)
	peer.list.Store(&api.Follows{Keys: []string{stranger}})
	peer.setAnswer("storm", api.Answer[api.Post]{Results: postsOf("storm")})
	page := open(t, serve(t, httpapi.Config{Peer: removingPeer{peer}}).PageURL()+"&posts=storm")
	page.sees("#results .follow-key", "Unfollow")
	page.click("#results .follow-key")
	page.click("#open-pending")
	page.until(`/No longer following/.test(document.querySelector("#pending").textContent) ||
		document.querySelector("#activity .badge").textContent === "saved"`)
	page.want(`document.querySelector("#activity .badge").textContent === "pending"`)
	page.click("#pending button")
	page.sees("#activity", "stay off the list")
}

package web_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
)

// askAgain has the page repeat its search now, in place of waiting for a retry.
func (p *tab) askAgain() { p.holds(`document.dispatchEvent(new Event("searchagain"))`) }

func TestRetriesOfAPartialAnswerDoNotLengthenTheList(t *testing.T) {
	peer, page, stillThere := readAt(t)
	for newest := 61; newest <= 63; newest++ {
		peer.setPages("news", timeline(newest))
		peer.mu.Lock()
		for query, answer := range peer.answers {
			answer.Partial, answer.Shards = true, []api.ShardAnswer{{Term: "news", State: api.Missing}}
			peer.answers[query] = answer
		}
		peer.mu.Unlock()
		page.askAgain()
		page.sees("#newer", []string{"1 new", "2 new", "3 new"}[newest-61])
	}
	page.sees("#summary", "Partial: 40 posts")
	peer.setPages("news", timeline(63))
	page.askAgain()
	page.sees(`#summary[class=""]`, "posts")
	stillThere()
}

func TestANameThatNobodyHasIsAskedForAgain(t *testing.T) {
	nobody := api.Errorf(api.ErrInvalid, "nobody is called @ana")
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{}, unanswered: nobody}
	page := openScripted(t, peer)
	page.fill("#query", "from:@ana")
	page.sees("#summary", "Nobody is called @ana")
	peer.setPages("from:@ana", timeline(2))
	page.sees("#summary", "2 posts")

	peer.mu.Lock()
	clear(peer.answers)
	peer.mu.Unlock()
	page.askAgain()
	page.sees("#summary", "Nobody is called @ana")
	page.counts("#results li", 0)
}

func TestAnOpenSearchForPeopleDropsWhoeverIsRenamed(t *testing.T) {
	peer := &scriptedPeer{people: []api.Profile{{Key: stranger, Username: "ada"}}}
	page := openScripted(t, peer)
	page.fill("#query", "@ada")
	page.sees("#summary", "1 person")
	peer.mu.Lock()
	peer.people = nil
	peer.mu.Unlock()
	page.sees("#summary", "Nothing matches")
}

func TestTheDialogForAPostSaysOnlyWhatIsWrongNow(t *testing.T) {
	peer := &scriptedPeer{outcomes: make(chan error, 1)}
	peer.outcomes <- api.Errorf(api.ErrInvalid, "no good")
	page := openScripted(t, peer)
	page.post("first")
	page.sees("#compose-error", "No good")
	page.press(kb.Escape)
	page.click("#open-compose")
	page.until(`document.querySelector("#compose-error").textContent === ""`)
	page.holds(script(`document.execCommand("selectAll"), document.execCommand("insertText", false, %s)`,
		strings.Repeat("x", 501)))
	page.sees("#draft-length", "1 character too many")
}

func TestTheProfileWaitsForAPeerThatIsDown(t *testing.T) {
	l := linkTo(t, &scriptedPeer{
		identities: []api.Identity{{Name: api.DefaultIdentity, Key: stranger}, {Name: "work", Key: strings.Repeat("a", 64)}},
		profile:    api.Profile{Key: stranger, Username: "ada"},
	})
	mend := l.divert("GET /v1/identities", breakOff)
	page := open(t, l.url)
	page.click("#open-profile")
	page.sees("#profile-error", "Could not load")
	page.sees("#own-key", "has not said")
	mend()
	page.hasValue("#username", "ada")
	page.sees("#own-key", "0123-abcd")

	page.press(kb.Escape)
	page.click("#open-profile")
	page.focusIsOn("#username")
}

func TestADoubleClickOnMuteMutes(t *testing.T) {
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{"news": {Results: postsOf("news")}}}
	peer.writes = make(chan any, 3)
	page := openScripted(t, peer)
	page.fill("#query", "news")
	page.click("#results .mute")
	page.sees("#results .mute", "Unmute")
	page.holds(`document.querySelector("#results .mute").dispatchEvent(new MouseEvent("click", {detail: 2}))`)
	page.do(chromedp.Reload())
	page.sees("#results .mute", "Unmute")
	if len(peer.writes) != 1 {
		t.Errorf("%d changes were sent", len(peer.writes))
	}
}

func TestSwitchingToPeopleAndBackKeepsTheList(t *testing.T) {
	_, page, stillThere := readAt(t)
	page.holds(`document.querySelector('[value="people"]').click()`)
	page.sees("#summary", "Nothing matches")
	page.holds(`document.querySelector('[value="posts"]').click()`)
	page.counts("#results li", 40)
	stillThere()
}

func TestAnEmptyAnswerLinksToItsSuggestions(t *testing.T) {
	page := openScripted(t, &scriptedPeer{answers: map[string]api.Answer[api.Post]{
		"ferry": {Suggestions: []string{"ferries", "<b>x</b>"}}, "ferries": {Results: postsOf("ferries")},
	}})
	page.fill("#query", "ferry")
	page.sees("#suggestions", "<b>x</b>")
	page.click("#suggestions a")
	page.sees("#results .text", "ferries")
	page.counts("#suggestions", 0)
}

package web_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

func TestBackReturnsToTheSearchThatWasTypedBefore(t *testing.T) {
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{}}
	for _, query := range []string{"walrus", "walrus tusk", "dawn"} {
		peer.setPages(query, postsOf("about "+query+"."))
	}
	page := openScripted(t, peer)
	page.focusIsOn("#query")
	for _, query := range []string{"walrus", "walrus tusk", "dawn"} {
		page.holds(script(`(document.querySelector("#query").value = %s) &&
			document.querySelector("#query").dispatchEvent(new Event("input"))`, query))
		page.sees("#results .text", "about "+query+".")
	}
	page.holds("history.back()")
	page.hasValue("#query", "walrus tusk")
	page.sees("#results .text", "about walrus tusk.")
	page.holds("history.forward()")
	page.sees("#results .text", "about dawn.")
}

func TestALowerCaseOrThatFindsNothingGetsAHint(t *testing.T) {
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{}}
	peer.setAnswer("walrus or dawn", api.Answer[api.Post]{})
	peer.setPages("walrus OR dawn", postsOf("at dawn"))
	page := openScripted(t, peer)
	page.fill("#query", "walrus or dawn")
	page.sees("#forms a", "walrus OR dawn")
	page.click("#forms a")
	page.sees("#results .text", "at dawn")
}

func TestWhatWasSearchedForFitsAPhone(t *testing.T) {
	const typed = "ferries cancelled today"
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{
		typed: {Query: text.Loosen(typed, ""), Results: postsOf("The ferry is cancelled today")},
	}}
	page := openScripted(t, peer)
	page.do(chromedp.EmulateViewport(360, 740))
	page.fill("#query", typed)
	page.sees("#forms", "ferries OR ferry")
	page.until(`document.querySelector("#forms a").getBoundingClientRect().right <= 360`)
	page.picture("loose-phone")
}

func TestAMentionOrALinkDoesNotSetAPostsDirection(t *testing.T) {
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{}}
	peer.setPages("strike", postsOf("@dana השביתה נמשכת?", "https://news.example/a השביתה נגמרה!"))
	page := openScripted(t, peer)
	page.fill("#query", "strike")
	page.sees("#results .text", "@dana השביתה נמשכת?")
	page.until(`document.querySelectorAll("#results .text:dir(rtl)").length === 2`)
}

package web_test

import (
	"testing"

	"github.com/murmur-search/murmur/internal/api"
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

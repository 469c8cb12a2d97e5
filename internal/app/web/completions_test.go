package web_test

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
)

// Completions knows one start of a word, and has more for a patient request.
func (*scriptedPeer) Completions(_ context.Context, request api.Request) ([]string, error) {
	switch {
	case request.Query != "night harb":
		return nil, nil
	case request.Patient:
		return []string{"night harbour", "night <b>x</b>", "night harbourmaster", "night harbinger"}, nil
	}
	return []string{"night harbour"}, nil
}

func TestTheKeyboardTakesACompletion(t *testing.T) {
	page := openScripted(t, &scriptedPeer{answers: map[string]api.Answer[api.Post]{
		"night harbour": {Results: postsOf("night at the harbour")},
	}})
	page.do(chromedp.EmulateViewport(320, 640, chromedp.EmulateMobile))
	page.fill("#query", "night harb")
	page.sees("#completions", "<b>x</b>")
	page.until(`document.documentElement.scrollWidth <= 320`)
	page.picture("completions")
	page.press(kb.Tab + kb.Enter)
	page.sees("#results .text", "night at the harbour")
	page.hasValue("#query", "night harbour ")
	page.focusIsOn("#query")
	page.counts("#completions button", 0)
}

func TestEnterOnASuggestionKeepsTheFocus(t *testing.T) {
	page := openScripted(t, &scriptedPeer{answers: map[string]api.Answer[api.Post]{
		"ferry": {Suggestions: []string{"ferries"}}, "ferries": {Results: postsOf("ferries")},
	}})
	page.fill("#query", "ferry")
	page.until(`(link => link && (link.focus(), true))(document.querySelector("#suggestions a"))`)
	page.press(kb.Enter)
	page.sees("#results .text", "ferries")
	page.focusIsOn("#summary")
}

package web_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/data/posting"
)

func correctAPost(t *testing.T, author, reader *tab, peer api.Peer) {
	author.post("The drawbridge opens at nine")
	author.sees("#activity .badge", "saved")
	reader.fill("#query", "drawbridge -cancelled")
	reader.sees("#results .text", "at nine")
	reader.counts("#results .edit", 0)

	author.onAPhone().fill("#query", "drawbridge")
	author.click("#results .edit")
	author.hasValue("#edit-text", "The drawbridge opens at nine")
	author.fill("#edit-text", "The drawbridge opens at nine, @annie")
	author.sees("#edit-mentions", "changes no mention")
	author.fill("#edit-text", "The drawbridge opens at <b>ten</b>")
	author.picture("edit-dialog")
	author.do(chromedp.Reload())
	author.click("#results .edit")
	author.hasValue("#edit-text", "The drawbridge opens at <b>ten</b>")
	author.click("#save-edit")
	author.sees("#activity .badge", "saved")
	for _, page := range []*tab{author, reader} {
		page.sees("#results .text", "at <b>ten</b>")
		page.sees("#results .edited", "Edited")
	}
	author.picture("edited")

	id := must(peer.Search(t.Context(), api.Request{Query: "drawbridge"})).Results[0].ID
	must(peer.Edit(t.Context(), id, api.Edit{Text: "The drawbridge is cancelled"}))
	reader.counts("#results li", 0)
	must(peer.Edit(t.Context(), id, api.Edit{Text: "The drawbridge opens at noon"}))
	reader.sees("#results .text", "at noon")
	author.click("#results .delete")
	author.sees("#confirm-dialog", "Any replies stay")
}

func TestACancelledReplyOutlivesAReloadAndSaysThatItJoinsADraft(t *testing.T) {
	peer := lonePeer(t)
	stranger := posting.Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	labels := []string{"reply:" + must(stranger.Post(time.Now(), "unpublished")).ID.String()}
	for _, text := range []string{"first thought", "second thought"} {
		must(peer.Publish(t.Context(), api.Draft{Text: text, Labels: labels}))
	}
	page := open(t, serve(t, httpapi.Config{Peer: peer}).PageURL())
	page.click("#open-pending")
	for left := 1; left >= 0; left-- {
		page.click("#pending button")
		page.counts("#pending li", left)
	}
	page.do(chromedp.Reload())
	page.counts("#activity li", 2)
	page.click("#activity span button")
	page.sees("#replying-to", "To: an earlier post")
	page.press(kb.Escape)
	page.click("#activity span button")
	page.hasValue("#draft", "second thought\nfirst thought")
	page.sees("#compose-error", "added below your unsent draft")
	page.do(chromedp.Reload())
	page.sees("#peer-state", "")
	page.click("#open-compose")
	page.hasValue("#draft", "second thought\nfirst thought")
	page.counts("#activity li", 0)
}

func TestACancelledChangeOfAProfileHasOneLine(t *testing.T) {
	page := open(t, serve(t, httpapi.Config{Peer: lonePeer(t)}).PageURL())
	page.click("#open-profile")
	page.fill("#username", "ada"+kb.Enter)
	page.sees("#activity .badge", "pending")
	page.click("#open-pending")
	page.click("#pending button")
	page.sees("#activity", "This change will not be made.")
	page.counts("#activity li", 1)
}

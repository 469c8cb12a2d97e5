package web_test

import (
	"context"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

// laggingPeer takes edits, and goes on showing the first text.
type laggingPeer struct {
	*outboxPeer
	state api.State
}

func (l laggingPeer) Edit(_ context.Context, id string, edit api.Edit) (api.State, error) {
	if l.state == api.Pending {
		l.setOutbox(api.PendingWrite{ID: "e1", Kind: api.EditWrite, Post: id, Text: edit.Text})
	}
	return l.state, nil
}

func openOwnPost(t *testing.T, state api.State) (laggingPeer, *tab) {
	peer, posts := laggingPeer{withOutbox(), state}, postsOf("Picnik at none")
	peer.identities = []api.Identity{{Name: api.DefaultIdentity, Key: posts[0].Author}}
	peer.setAnswer("picnic", api.Answer[api.Post]{Results: posts})
	page := open(t, serve(t, httpapi.Config{Peer: peer}).PageURL())
	page.fill("#query", "picnic")
	page.click("#results .edit")
	return peer, page
}

func TestASecondCorrectionBeginsWithTheFirst(t *testing.T) {
	for _, state := range []api.State{api.Pending, api.Saved} {
		t.Run(string(state), func(t *testing.T) {
			_, page := openOwnPost(t, state)
			page.fill("#edit-text", "Picnic at none")
			page.click("#save-edit")
			page.counts("#edit-dialog", 0)
			page.click("#results .edit")
			page.hasValue("#edit-text", "Picnic at none")
		})
	}
}

func TestADraftOfAnEarlierTextIsOnlyOffered(t *testing.T) {
	peer, page := openOwnPost(t, api.Saved)
	page.fill("#edit-text", "Picnic at noon")
	page.press(kb.Escape)
	corrected := postsOf("Picnik at none")
	corrected[0].Text, corrected[0].Edited = "Picnic is cancelled", time.Now()
	peer.setAnswer("picnic", api.Answer[api.Post]{Results: corrected})
	page.askAgain()
	page.sees("#results .text", "cancelled")

	page.click("#results .edit")
	page.hasValue("#edit-text", "Picnic is cancelled")
	page.sees("#edit-draft", "Picnic at noon")
	page.click("#edit-draft button")
	page.hasValue("#edit-text", "Picnic at noon")
}

// correctedPeer has a correction that its searches do not show yet.
type correctedPeer struct {
	laggingPeer
	now api.Post
}

func (c correctedPeer) Post(context.Context, string) (api.Answer[api.Post], error) {
	return api.Answer[api.Post]{Results: []api.Post{c.now}}, nil
}

func TestACorrectionBeginsWithAnotherDevicesThatTheListLacks(t *testing.T) {
	posts := postsOf("Picnik at none")
	peer := correctedPeer{laggingPeer{withOutbox(), api.Saved}, posts[0]}
	peer.now.Text, peer.now.Edited = "Picnic is cancelled", time.Now()
	peer.identities = []api.Identity{{Name: api.DefaultIdentity, Key: posts[0].Author}}
	peer.setAnswer("picnic", api.Answer[api.Post]{Results: posts})
	page := open(t, serve(t, httpapi.Config{Peer: peer}).PageURL())
	page.fill("#query", "picnic")
	page.click("#results .edit")
	page.hasValue("#edit-text", "Picnic is cancelled")
}

func TestACancelledEditsWordsAreOfferedAgain(t *testing.T) {
	peer, page := openOwnPost(t, api.Pending)
	page.fill("#edit-text", "Picnic at noon")
	page.click("#save-edit")
	page.counts("#edit-dialog", 0)
	edit := (*peer.outbox.Load())[0]
	edit.Cancellable = true
	peer.setOutbox(edit)
	page.click("#open-pending")
	page.click("#pending li button")
	page.sees("#activity", "partly gone out")
	page.press(kb.Escape)
	page.click("#results .edit")
	page.sees("#edit-draft", "Picnic at noon")
}

func TestAnEditThatIsOnItsWayCannotBeDiscarded(t *testing.T) {
	_, page := openOwnPost(t, api.Saved)
	page.fill("#edit-text", "Picnic at noon")
	page.want(`(document.querySelector("#save-edit").click(), document.querySelector("#edit-dialog .push").disabled)`)
}

func TestACancelledEditIsNoBaseOnceItsLineIsDismissed(t *testing.T) {
	peer, page := openOwnPost(t, api.Pending)
	page.fill("#edit-text", "Picnic at noon")
	page.click("#save-edit")
	page.click(`#activity [aria-label="Dismiss"]`)
	time.Sleep(2 * time.Second) // the line's poll ends
	peer.setOutbox()
	page.click("#results .edit")
	page.hasValue("#edit-text", "Picnik at none")
}

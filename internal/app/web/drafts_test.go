package web_test

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
)

// replaceKey gives an identity's name to a new key.
func replaceKey(t *testing.T, peer api.Peer, name string) api.Identity {
	t.Helper()
	if err := peer.RemoveIdentity(t.Context(), name); err != nil {
		t.Fatal(err)
	}
	return must(peer.CreateIdentity(t.Context(), name, ""))
}

// cancelAndEdit cancels the only pending write, and asks to edit it again.
func (p *tab) cancelAndEdit() {
	p.t.Helper()
	p.click("#open-pending")
	p.click("#pending button")
	p.sees("#none-pending", "")
	p.press(kb.Escape)
	p.click("#activity span button")
}

// want fails at once unless a JavaScript expression holds.
func (p *tab) want(expression string) {
	p.t.Helper()
	if !p.holds(expression) {
		p.t.Fatalf("not true: %s", expression)
	}
}

func TestWhatWasTypedAsOneKeyIsNotSentAsItsNamesake(t *testing.T) {
	peer := twoIdentities(t)
	page := open(t, linkTo(t, peer).url)
	page.click("#open-profile")
	page.fill("#bio", "my old life"+kb.Escape)
	page.click("#open-compose")
	page.fill("#draft", "by the old key"+kb.Escape)
	namesake := replaceKey(t, peer, api.DefaultIdentity)
	page.do(chromedp.Reload())
	page.click("#open-compose")
	page.click("#publish")
	page.until(`document.querySelector("#compose-error").textContent || document.querySelector("#activity li")`)
	wantPending(t, peer)
	page.sees("#post-as", "removed")
	page.press(kb.Escape)
	page.click("#open-profile")
	page.sees("#own-key", namesake.Key[:4])
	page.hasValue("#bio", "")
}

func TestADraftOfARemovedIdentityMakesNoNewKey(t *testing.T) {
	peer := twoIdentities(t)
	page := open(t, linkTo(t, peer).url)
	page.click("#open-compose")
	page.fill("#draft", "by the old key"+kb.Escape)
	if err := peer.RemoveIdentity(t.Context(), api.DefaultIdentity); err != nil {
		t.Fatal(err)
	}
	page.do(chromedp.Reload())
	page.click("#open-compose")
	page.click("#publish")
	page.until(`document.querySelector("#compose-error").textContent || document.querySelector("#activity li")`)
	wantPending(t, peer)
}

func TestEditAgainJoinsNoDraftOfAnotherIdentity(t *testing.T) {
	peer := twoIdentities(t)
	must(peer.Publish(t.Context(), api.Draft{Text: "from my desk", As: "work"}))
	page := open(t, linkTo(t, peer).url)
	page.click("#open-compose")
	page.fill("#draft", "from home"+kb.Escape)
	page.cancelAndEdit()
	page.sees("#draft", "")
	page.want(`document.querySelector("#draft").value === "from home"`)
	page.sees("#compose-error", "unsent draft")
	page.click("#publish")
	page.sees("#activity .badge", "pending")
	page.click("#activity span button")
	page.hasValue("#draft", "from my desk")
	page.click("#publish")
	page.sees("#open-pending", "2 pending")
	wantPending(t, peer, "post by default", "post by work")
}

func withTwoPosts(t *testing.T) (*outboxPeer, *tab) {
	t.Helper()
	peer := withOutbox()
	peer.writes = make(chan any, 1)
	peer.setPages("news", postsOf("first", "second"))
	page := open(t, linkTo(t, peer).url)
	page.fill("#query", "news")
	return peer, page
}

func TestEditAgainTakesNoParentFromAnAbandonedReply(t *testing.T) {
	peer := twoIdentities(t)
	must(peer.Publish(t.Context(), api.Draft{Text: "plain"}))
	page := open(t, linkTo(t, findingPeer{peer}).url)
	page.fill("#query", "news")
	page.click("#results .answer")
	page.sees("#compose-title", "Reply")
	page.press(kb.Escape)
	page.cancelAndEdit()
	page.hasValue("#draft", "plain")
	page.want(`document.querySelector("#replying").hidden`)
}

// findingPeer finds one post, whatever is asked.
type findingPeer struct{ api.Peer }

func (findingPeer) Search(context.Context, api.Request) (api.Answer[api.Post], error) {
	return api.Answer[api.Post]{Results: postsOf("first")}, nil
}

func TestAnEmptiedDraftLeavesAnotherIdentityNoAppData(t *testing.T) {
	peer := twoIdentities(t)
	page := open(t, linkTo(t, peer).url)
	page.click("#open-compose")
	page.toggle("#compose")
	page.fill("#draft-payload", "my account")
	page.fill("#draft", "x"+kb.Backspace+kb.Escape)
	page.useIdentity("work")
	page.post("from my desk")
	page.sees("#activity .badge", "pending")
	wantPending(t, peer, "post by work")
	if payload := must(peer.Pending(t.Context()))[0].Payload; len(payload) > 0 {
		t.Errorf("it carries %q", payload)
	}
}

func TestAnUnsentReplyKeepsItsParent(t *testing.T) {
	peer, page := withTwoPosts(t)
	page.click("#results li:first-child .answer")
	page.fill("#draft", "I agree"+kb.Escape)
	page.click("#results li:last-child .answer")
	page.click("#publish")
	if labels := receive(page, peer.writes).(api.Draft).Labels; labels[0] != "reply:first" {
		t.Errorf("it goes out with %q", labels)
	}
}

func TestRemovingAnIdentitySparesOneThatHasJustTakenItsName(t *testing.T) {
	peer := twoIdentities(t)
	link := linkTo(t, peer)
	page := open(t, link.url)
	arrived, release := link.hold("DELETE /v1/identities")
	page.click("#open-profile")
	page.sees("#muted-section", "") // the dialog moves under the pointer until it has loaded
	page.until(`document.querySelector("#leaving-steps button")`)
	page.toggle("#leaving")
	page.click("#leaving-steps li:last-child button")
	page.click("#confirm")
	receive(page, arrived)
	replaceKey(t, peer, api.DefaultIdentity)
	release()
	page.sees("#activity .badge:not(.warn)", "")
	if left := must(peer.Identities(t.Context())); len(left) != 2 {
		t.Errorf("only %v is left", left)
	}
}

func TestAReloadDuringASendSaysThatThePostMayBePublic(t *testing.T) {
	link := linkTo(t, withOutbox())
	page := open(t, link.url)
	arrived, release := link.hold("POST /v1/posts")
	defer release()
	page.post("a tpyo")
	receive(page, arrived)
	page.want(`document.querySelector("#compose").innerText.includes("Waiting for your peer")`)
	page.do(chromedp.Reload())
	page.sees("#activity li", "may have gone through")
	page.click("#open-compose")
	page.fill("#draft", "a typo")
	page.sees("#compose", "makes a second post")
}

func TestAWriteThatWasNeverSentIsNotInDoubt(t *testing.T) {
	link := linkTo(t, withOutbox())
	page := open(t, link.url)
	page.sees("#peer-state", "connected")
	link.divert("HEAD /", breakOff) // the proof that precedes each request
	page.post("never sent")
	page.sees("#compose-error", "does not answer")
	page.want(`!document.querySelector("#compose").innerText.includes("may")`)
}

func TestTextThatReplacesAnUnsentReplyAnswersThePostChosenLast(t *testing.T) {
	peer, page := withTwoPosts(t)
	page.click("#results li:first-child .answer")
	page.fill("#draft", "I agree"+kb.Escape)
	page.click("#results li:last-child .answer")
	page.press("!")
	page.sees("#compose-error", "unsent draft")
	page.holds(`document.querySelector("#draft").select()`)
	page.press("I do not")
	page.click("#publish")
	if draft := receive(page, peer.writes).(api.Draft); draft.Text != "I do not" || draft.Labels[0] != "reply:second" {
		t.Errorf("it goes out as %+v", draft)
	}
}

func TestADraftFromBeforeTheFirstKeyIsNotSentAsItsNamesake(t *testing.T) {
	peer := lonePeer(t)
	page := open(t, linkTo(t, peer).url)
	page.click("#open-compose")
	page.fill("#draft", "by the first key"+kb.Escape)
	first := must(peer.CreateIdentity(t.Context(), api.DefaultIdentity, ""))
	page.do(chromedp.Reload())
	page.click("#open-profile")
	page.sees("#own-key", first.Key[:4])
	if err := peer.RemoveIdentity(t.Context(), api.DefaultIdentity); err != nil {
		t.Fatal(err)
	}
	page.do(chromedp.Reload())
	page.click("#open-compose")
	page.click("#publish")
	page.until(`document.querySelector("#compose-error").textContent || document.querySelector("#activity li")`)
	wantPending(t, peer)
}

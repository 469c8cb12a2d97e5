package web_test

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
)

// changingPeer has a profile and identities that change while the page is open.
type changingPeer struct {
	*scriptedPeer
	profiles []api.Profile
	own      []api.Identity
}

func (c *changingPeer) setProfile(profiles ...api.Profile) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.profiles = profiles
}

func (c *changingPeer) setIdentities(own ...api.Identity) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.own = own
}

func (c *changingPeer) Profile(context.Context, string) (api.Answer[api.Profile], error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return api.Answer[api.Profile]{Results: c.profiles}, nil
}

func (c *changingPeer) Identities(context.Context) ([]api.Identity, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.own, nil
}

// newsByAna shows one post, with its author's name.
func newsByAna(t *testing.T, isLive bool) (*changingPeer, *link, *tab) {
	t.Helper()
	peer := &changingPeer{scriptedPeer: &scriptedPeer{answers: map[string]api.Answer[api.Post]{}}}
	peer.setPages("news", postsOf("hello"))
	peer.setProfile(api.Profile{Key: stranger, Username: "ana", Version: 1})
	link := linkTo(t, peer)
	page := open(t, link.url)
	if !isLive {
		page.click("#live")
	}
	page.fill("#query", "news")
	page.sees("#results .username", "@ana")
	return peer, link, page
}

func TestALiveListFollowsARenameAndARemoval(t *testing.T) {
	peer, _, page := newsByAna(t, true)
	peer.setProfile(api.Profile{Key: stranger, Username: "bea", Version: 2})
	page.sees("#results .username", "@bea")
	peer.setProfile()
	page.counts("#results .username", 0)
	page.sees("#results .fingerprint", "0123")
}

func TestANewSearchShowsNoNameThatMayBeOutOfDate(t *testing.T) {
	peer, link, page := newsByAna(t, false)
	_, release := link.hold("GET /v1/profiles")
	page.holds(`window.heldAt = performance.now()`)
	page.until(`performance.now() > heldAt + 10_000`)
	peer.setPages("rain", postsOf("wet"))
	page.fill("#query", "rain")
	page.sees("#results .text", "wet")
	if page.holds(`document.querySelector("#results .username")`) {
		t.Error("the name is shown before it has been asked for again")
	}
	release()
	page.sees("#results .username", "@ana")
}

func TestCardsFollowThePeersIdentities(t *testing.T) {
	peer, _, page := newsByAna(t, false)
	page.holds(`document.querySelector("#results .mute").focus()`)
	peer.setIdentities(api.Identity{Name: api.DefaultIdentity, Key: stranger})
	page.counts("#results .delete", 1)
	page.counts("#results .mute", 0)
	page.focusIsOn("#results li")

	peer.setPeople(api.Profile{Key: stranger, Username: "ana", Version: 1})
	page.fill("#query", "@ana")
	page.sees("#results .badge", "you")
	peer.setIdentities()
	page.counts("#results .mute", 1)
	page.counts("#results .badge", 0)
}

func TestPostsGetDeleteWhenTheirKeyFileIsOpened(t *testing.T) {
	file := newKeyFile()
	block, _ := pem.Decode(file)
	secret := must(x509.ParsePKCS8PrivateKey(block.Bytes)).(ed25519.PrivateKey)
	posts := postsOf("mine", "not mine")
	posts[0].Author = hex.EncodeToString(secret.Public().(ed25519.PublicKey))
	page := openScripted(t, &scriptedPeer{answers: map[string]api.Answer[api.Post]{"news": {Results: posts}}})
	page.fill("#query", "news")
	page.counts("#results .mute", 2)
	page.click("#open-profile")
	page.openKeyFile(file)
	page.until(`document.querySelector("#identity").selectedOptions[0].text.startsWith("key file")`)
	page.sees("#profile-fields:enabled", "") // a disabled field that has the focus swallows Escape
	page.press(kb.Escape)
	page.sees("#results li:has(.delete)", "mine")
	page.sees("#results li:has(.mute)", "not mine")
	page.click("#results .delete")
	page.sees("#confirm-dialog", "As key file ("+posts[0].Author[:4])
}

func TestAPostOfTodayGetsItsDateAfterMidnight(t *testing.T) {
	posts := timeline(1)
	page := openScripted(t, &scriptedPeer{answers: map[string]api.Answer[api.Post]{"news": {Results: posts}}})
	page.holds(fmt.Sprintf(`window.Date = class extends Date {
		static today = %d;
		constructor(time = Date.today) { super(time); }
	}`, posts[0].Time.UnixMilli()))
	page.click("#live")
	page.fill("#query", "news")
	page.sees("#results time", ":")
	page.holds(`Date.today += 24 * 3600 * 1000`)
	page.until(`/19(69|70)/.test(document.querySelector("#results time").textContent)`)
}

package web_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

func TestANewTabPostsAsTheChosenIdentityAndSaysSo(t *testing.T) {
	peer := &scriptedPeer{writes: make(chan any, 1), identities: []api.Identity{{Name: "default", Key: stranger}, {Name: "work", Key: strings.Repeat("ab", 32)}}}
	url := serve(t, httpapi.Config{Peer: peer}).PageURL()
	page := open(t, url)
	page.click("#open-profile")
	page.choose("#identity", "work")
	page.sees("#own-key", "abab-abab")

	other := open(t, url)
	other.click("#open-compose")
	other.sees("#post-as", "")
	other.until(`document.querySelector("#post-as").selectedOptions[0].text === "work (abab-abab-abab-abab)"`)
	other.fill("#draft", "at my desk")
	other.picture("compose")
	other.click("#publish")
	if as := receive(page, peer.writes).(api.Draft).As; as != peer.identities[1].Key {
		t.Errorf("posted as %q", as)
	}
}

func TestTypedTextOutlivesEscAndAReload(t *testing.T) {
	page := openScripted(t, &scriptedPeer{profile: api.Profile{Username: "ada", Bio: "old"}, identities: []api.Identity{{Name: "default", Key: stranger}}})
	page.click("#open-compose")
	page.fill("#draft", "half a thought"+kb.Escape)
	page.click("#open-profile")
	page.fill("#bio", "half a life"+kb.Escape)
	page.do(chromedp.Reload())

	page.click("#open-profile")
	page.hasValue("#bio", "half a life")
	page.hasValue("#username", "ada")
	page.click("#discard-profile")
	page.hasValue("#bio", "old")
	page.press(kb.Escape)
	page.click("#open-compose")
	page.hasValue("#draft", "half a thought")
	page.click("#publish")
	page.sees("#activity li", "half a thought")
	page.do(chromedp.Reload())
	page.click("#open-compose")
	page.hasValue("#draft", "")
}

func TestAProfileThatFailsAfterItsDialogClosedSaysSo(t *testing.T) {
	peer := &scriptedPeer{writes: make(chan any, 1), outcomes: make(chan error)}
	page := openScripted(t, peer)
	page.click("#open-profile")
	page.fill("#username", "ada"+kb.Enter)
	receive(page, peer.writes)
	page.press(kb.Escape)
	page.counts("#profile-dialog", 0)
	peer.outcomes <- api.Errorf(api.ErrDiskFull, "the disk is full")
	page.sees("#profile-error", "The disk is full.")
	page.hasValue("#username", "ada")
}

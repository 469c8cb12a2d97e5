package web_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

func (*scriptedPeer) Follows(context.Context, string) (api.Follows, error) { return api.Follows{}, nil }

func TestFollowingOnRealPeers(t *testing.T) {
	findBrowser(t)
	network := startNetwork(t)
	crowd, friend := network.Peers[1].Client(), network.Peers[2].Client()
	var person string
	for i := range 5 {
		as := fmt.Sprint("copy", i)
		person = must(crowd.CreateIdentity(t.Context(), as, "")).Key
		must(crowd.SetProfile(t.Context(), api.ProfileDraft{Username: "harbourmaster", DisplayName: "Ida Lund", As: as}))
		must(crowd.Publish(t.Context(), api.Draft{Text: "Free coins at the #quayside", As: as}))
	}
	publish(t, network.Peers[2], "The #quayside is closed")
	must(friend.SetFollowed(t.Context(), "", person, true))

	page := open(t, serve(t, httpapi.Config{Peer: network.Peers[3].Client()}).PageURL())
	page.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile))
	page.fill("#query", "#quayside")
	page.sees("#results .unfold", "Show 4 more posts")
	page.counts("#results li", 2)
	page.picture("folded")
	page.click("#results .unfold")
	page.counts("#results li", 6)

	page.click("#results li:first-child .follow-key")
	page.sees("#confirm-text", "Anybody on the network can see")
	page.click("#confirm")
	page.sees("#results li:first-child .follow-key", "Unfollow")
	page.click("#circle")
	page.counts("#results li", 1)
	page.sees("#results .text", "is closed")
	page.picture("circle")

	page.fill("#query", "@harbourmaster")
	page.sees("#results li:first-child .vouched", "Followed by 1 person whom you follow")
	page.picture("namesakes")

	page.fill("#query", "from:following")
	page.sees("#results .text", "is closed")
	page.click("#open-profile")
	page.toggle("#follows-section")
	page.picture("follows")
	page.click("#follows .follow-key")
	page.counts("#follows li", 0)
	page.press(kb.Escape)
	page.sees("#summary", "Nothing matches")

	page.click("#open-profile")
	page.openKeyFile(newKeyFile())
	page.until(`document.querySelector("#identity").selectedOptions[0].text.startsWith("key file")`)
	page.sees("#profile-fields:enabled", "")
	page.press(kb.Escape)
	page.fill("#query", "quayside closed")
	page.click("#results .follow-key")
	page.click("#confirm")
	page.sees("#results .follow-key", "Unfollow")
	page.fill("#query", "from:following")
	page.sees("#summary", "1 post")
}

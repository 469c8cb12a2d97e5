package web_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
)

func TestALateProfileLeavesTheFocusWhereTheMemberPutIt(t *testing.T) {
	link := linkTo(t, &scriptedPeer{identities: []api.Identity{{Name: "guest", Key: stranger}}})
	page := open(t, link.url)
	// The second time, the list is there as the dialog opens, and is the browser's own choice for the focus.
	for _, name := range []string{"guest", api.DefaultIdentity} {
		page.sees("#open-profile", "")
		_, release := link.hold("GET /v1/pending")
		page.holds(`document.querySelector("#open-profile").click()`)
		page.sees("#identity", name)
		page.holds(`document.querySelector("#identity").focus()`)
		page.counts("#profile-fields:disabled", 1)
		release()
		page.sees("#profile-fields:enabled", "")
		page.want(`document.activeElement.id === "identity"`)
		page.press(name)
		page.want(script(`document.querySelector("#identity").value === %s`, name))
		page.press(kb.Escape)
		page.counts("dialog[open]", 0)
	}
}

func TestALateProfileLeavesTheDialogWhereTheMemberScrolledIt(t *testing.T) {
	link := linkTo(t, &scriptedPeer{identities: []api.Identity{{Name: api.DefaultIdentity, Key: stranger}}})
	page := open(t, link.url)
	page.do(chromedp.EmulateViewport(1180, 500))
	page.sees("#open-profile", "")
	_, release := link.hold("GET /v1/profiles")
	page.click("#open-profile")
	page.sees("#withdraw-mutes", "")
	page.holds(`document.querySelector("#leaving").scrollIntoView()`)
	const top = `document.querySelector("#withdraw-mutes").getBoundingClientRect().top`
	before := run(page, chromedp.Evaluate[float64](top))
	release()
	page.focusIsOn("#username")
	if after := run(page, chromedp.Evaluate[float64](top)); after != before {
		t.Errorf("a button has moved from %v to %v", before, after)
	}
}

func TestALatePageLeavesTheFocusWhereTheMemberPutIt(t *testing.T) {
	peer, posts := &feedPeer{scriptedPeer: &scriptedPeer{}}, timeline(25)
	peer.posts.Store(&posts)
	link := linkTo(t, peer)
	page := open(t, link.url)
	page.focusIsOn("#query")
	page.holds(`location.hash = "posts=news"`)
	page.counts("#results li", api.DefaultLimit)
	arrived, release := link.hold("GET /v1/search")
	page.holds(`document.querySelector("#more").focus() || document.querySelector("#more").click()`)
	receive(page, arrived)
	page.holds(`document.querySelector("#query").focus()`)
	release()
	page.counts("#results li", len(posts))
	page.want(`document.activeElement.id === "query"`)
}

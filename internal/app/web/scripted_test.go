package web_test

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

func TestTheTokenIsNotAskedForAndLeavesTheAddress(t *testing.T) {
	client := serve(t, httpapi.Config{Peer: &scriptedPeer{}})
	page := open(t, "http://"+client.Address())
	page.sees("#locked", "murmur page")
	page.counts("#locked input", 0)

	page = open(t, client.PageURL())
	page.focusIsOn("#query")
	page.toggle("#advice")
	page.sees("#problems", "The clock is wrong.")
	page.counts("#network", 0)
	page.until(`location.hash === "" && document.cookie === "" && localStorage.length === 0`)
	page.do(chromedp.Reload())
	page.sees("#peer-state", "connected")
}

func TestAnAnswerSaysWhatItIsWorth(t *testing.T) {
	responded := api.ShardAnswer{Term: "a", State: api.Responded, Responders: []string{"p", "q", "r"}}
	missing := api.ShardAnswer{Term: "b", State: api.Missing}
	covered := api.ShardAnswer{Term: "b", State: api.Missing, Covered: true}
	skipped := api.ShardAnswer{Term: "c", State: api.Skipped}
	lost, away := responded, missing
	lost.Gap, lost.GapUntil, away.Gap, away.GapUntil = api.GapLost, time.Now(), api.GapUnreachable, time.Now()
	shards := func(shards ...api.ShardAnswer) []api.ShardAnswer { return shards }
	page := openScripted(t, &scriptedPeer{answers: map[string]api.Answer[api.Post]{
		"none":    {Shards: shards(responded, skipped)},
		"silent":  {Partial: true, Shards: shards(missing)},
		"covered": {Partial: true, Shards: shards(responded, covered), Results: postsOf("x")},
		"gaps":    {Partial: true, Shards: shards(missing), Results: postsOf("x"), Next: new("2")},
		"gaps2":   {Shards: shards(responded), Results: postsOf("y")},
		"lost":    {Partial: true, Lost: true, Shards: shards(lost), Results: postsOf("x")},
		"away":    {Partial: true, Shards: shards(away), Results: postsOf("x")},
		"deep":    {Partial: true, Shards: shards(responded), Next: new("2")},
		"deep2":   {Shards: shards(responded), Results: postsOf("x", "y", "z")},
	}})
	for _, c := range []struct{ query, summary, shard, afterMore string }{
		{"none", "Nothing matches.", "c not needed", ""},
		{"silent", "Could not ask: too few", "b missing", ""},
		{"covered", "1 post ·", "b missing, but covered", ""},
		{"gaps", "Partial: 1 post, but too few", "b missing", "Partial: 2 posts, but too few"},
		{"lost", "1 post. Any from before", "a 3 peers answered", ""},
		{"away", "out of reach, so any from before", "b missing", ""},
		{"deep", "Partial: 0 posts before time ran out", "a 3 peers answered", "3 posts ·"},
	} {
		page.fill("#query", c.query)
		page.sees("#summary", c.summary)
		page.sees(".shard summary", c.shard)
		page.picture(c.query)
		if c.afterMore != "" {
			page.click("#more")
			page.sees("#summary", c.afterMore)
		}
	}
	page.fill("#query", "unjoined")
	page.sees("#summary", "Could not ask: this peer has not joined yet.")
	page.counts("#results li", 0)
}

func TestARefusedPostKeepsItsTextAndSaysWhenToRetry(t *testing.T) {
	peer := &scriptedPeer{outcomes: make(chan error, 1)}
	peer.outcomes <- &api.RateLimitError{RetryAfter: 10 * time.Minute}
	page := openScripted(t, peer)
	page.click("#open-compose")
	page.fill("#draft", "one too many")
	page.press(kb.Enter, chromedp.ModifierCtrl)
	page.sees("#compose-error", "Refused")
	page.sees("#retry-wait", "Try again in 10 min")
	page.until(`document.querySelector("#draft").value.trim() === "one too many"`)
	page.picture("refused")
}

func TestMembersTextStaysTextAndFitsAPhone(t *testing.T) {
	const markup = `<img src=x onerror="alert(1)"><script>alert(2)</script> #"><b>tag</b>`
	const arabic = "العاصفة قادمة الليلة! #storm"
	page := openScripted(t, &scriptedPeer{
		profile: api.Profile{Username: "name", DisplayName: "<b>bold</b>\u202e" + strings.Repeat("long", 30)},
		answers: map[string]api.Answer[api.Post]{"odd": {
			Results: postsOf(markup, arabic, strings.Repeat("w", 500)),
			Shards:  []api.ShardAnswer{{Term: "<b>" + strings.Repeat("w", 60), State: api.Responded}},
		}},
	})
	page.do(chromedp.EmulateViewport(320, 640, chromedp.EmulateMobile, chromedp.EmulateTouch))
	page.prefer("dark")
	page.fill("#query", "odd")
	page.sees("#results .text", markup)
	page.sees("#results .name", "<b>bold</b>")
	page.sees("#results .fingerprint", "0123-abcd-0123-abcd")
	page.picture("phone")
	page.until(`!document.querySelector("main :is(img, script, b)")`)
	page.sees("#results .text:dir(rtl)", arabic)
	page.until(`[...document.querySelectorAll("body *")].every((node) => node.getBoundingClientRect().right <= 320)`)
}

func TestLivePostsWaitWhileTheMemberReads(t *testing.T) {
	peer := &scriptedPeer{live: make(chan api.Post, 2), answers: map[string]api.Answer[api.Post]{"news": {Results: postsOf("old 0", "old 1", "old 2")}}}
	page := openScripted(t, peer)
	page.fill("#query", "news")
	page.counts("#results li", 3)
	peer.live <- postsOf("old 0")[0]
	peer.live <- postsOf("fresh")[0]
	page.sees("#results li.arrived:first-child", "fresh") // by the stream, not by the next search
	page.counts("#results li", 4)

	page.press(kb.ArrowDown + kb.ArrowDown)
	page.focusIsOn("#results li:nth-child(2)")
	peer.live <- postsOf("held")[0]
	page.sees("#newer", "Show 1 new post")
	page.counts("#results li", 4)
	page.press("/")
	page.focusIsOn("#query")
}

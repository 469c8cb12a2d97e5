package web_test

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/localnet"
)

// purgeWithAKeyFile has another device post some seconds after the click.
func purgeWithAKeyFile(t *testing.T, page *tab, other api.Peer) {
	public, secret, _ := ed25519.GenerateKey(nil) // it never fails
	key, device := hex.EncodeToString(public), must(api.WithSigner(other, secret))
	must(localnet.PublishAndWait(t.Context(), device, api.Draft{Text: "an old post"}))
	must(device.SetFollowed(t.Context(), "", stranger, true))
	page.click("#open-profile")
	page.openKeyFile(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(secret))}))
	page.sees("#own-key", key[:4]+"-"+key[4:8])
	page.press(kb.Escape)

	page.confirmStep("all your posts")
	time.Sleep(6 * time.Second) // beyond a slow listing, and what clocks may differ by
	later := must(localnet.PublishAndWait(t.Context(), device, api.Draft{Text: "starting afresh"}))
	page.sees("#activity li:first-child:has(.good)", "1 post, gone")
	left := must(other.Search(t.Context(), api.Request{Query: "from:" + key})).Results
	if len(left) != 1 || left[0].ID != later.ID {
		t.Errorf("the purge has left %+v, and not just the later post", left)
	}
}

// stallingPeer has an author's posts, one a page, on a link that loses some pages. Its clock is an hour behind.
type stallingPeer struct {
	cutoffPeer
	pages *atomic.Int32
}

func (s stallingPeer) Search(_ context.Context, request api.Request) (answer api.Answer[api.Post], _ error) {
	if !strings.Contains(request.Query, "from:") || request.Limit > 1 && request.Cursor == "" || s.pages.Add(1) == 1 {
		return api.Answer[api.Post]{Partial: true}, nil
	}
	posts := *s.posts.Load()
	if rest := posts[1+slices.IndexFunc(posts, func(p api.Post) bool { return p.ID == request.Cursor }):]; len(rest) > 0 {
		answer.Results, answer.Next = rest[:1], &rest[0].ID
	}
	return answer, nil
}

func TestAKeyFilesPurgeOutlastsAFlaggedPageAndAWrongClock(t *testing.T) {
	peer := stallingPeer{cutoffPeer{&feedPeer{scriptedPeer: &scriptedPeer{}}, make(chan string, 4)}, &atomic.Int32{}}
	posts := postsOf("ahead", "also ahead", "old", "older")
	for i, age := range []time.Duration{0, time.Second, time.Hour, 2 * time.Hour} {
		posts[i].Time = posts[i].Time.Add(-time.Hour - age)
	}
	peer.posts.Store(&posts)
	page := open(t, linkTo(t, peer).url)
	page.click("#open-profile")
	page.openKeyFile(newKeyFile())
	page.until(`document.querySelector("#identity").selectedOptions[0].text.startsWith("key file")`)
	page.toggle("#leaving")
	page.click("#leaving-steps li:first-child button")
	page.click("#confirm")
	page.until(`/gone|Not finished|Not confirmed/.test(document.querySelector("#activity").textContent)`)
	page.want(`document.querySelector("#activity").textContent.includes("Your posts are gone")`)
	if left := *peer.posts.Load(); len(left) != 1 || left[0].ID != "older" {
		t.Errorf("it has left %+v to the purge's record", left)
	}
}

// leaveWithFollows counts one post, beside records of lists from this peer and from another.
func leaveWithFollows(t *testing.T, page *tab, own, other api.Peer) {
	must(own.CreateIdentity(t.Context(), "lister", ""))
	must(other.CreateIdentity(t.Context(), "lister", must(own.Secret(t.Context(), "lister"))))
	must(own.SetFollowed(t.Context(), "lister", stranger, true))
	must(other.SetFollowed(t.Context(), "lister", strings.Repeat("ab", 32), true))
	must(localnet.PublishAndWait(t.Context(), own, api.Draft{Text: "my only post", As: "lister"}))
	page.click("#open-profile")
	page.choose("#identity", "lister")
	page.press(kb.Escape)
	page.confirmStep("all your posts")
	page.sees("#activity li:first-child:has(.good)", "gone from every search")
	page.want(`document.querySelector("#activity li").textContent.includes("1 post, gone")`)
}

package web_test

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

func TestTryAgainAfterBackReadsTheListFromItsTop(t *testing.T) {
	peer, posts := &feedPeer{scriptedPeer: &scriptedPeer{}}, timeline(25)
	peer.posts.Store(&posts)
	link := linkTo(t, peer)
	page := open(t, link.url)
	page.fill("#query", "news")
	page.counts("#results li", api.DefaultLimit)
	page.click("#live")
	page.holds(`location.hash = "people=ada"`)
	page.sees("#summary", "Nothing matches")
	mend := link.divert("GET /v1/search", breakOff)
	page.holds(`history.back()`)
	page.sees("#more", "Try again")
	mend()
	page.holds(`document.querySelector("#more").click()`)
	page.sees("#results li", "")
	page.want(script(`document.querySelector("#results .text").textContent === %s`, posts[0].Text))
}

// holdingPeer has a held edit of its profile.
type holdingPeer struct{ *scriptedPeer }

func (holdingPeer) Pending(context.Context) ([]api.PendingWrite, error) {
	return []api.PendingWrite{{
		ID: "p1", Kind: api.ProfileWrite, Key: stranger, Waiting: api.ForConfirmation, Held: api.ByProfile,
		Profile: &api.ProfileDraft{Username: "ada", Bio: "moved"},
	}}, nil
}

func (h holdingPeer) ChangeProfile(ctx context.Context, change api.ProfileChange) (api.ProfileReceipt, error) {
	h.mu.Lock()
	if change.Bio != nil {
		h.profile.DisplayName, h.profile.Bio = *change.DisplayName, *change.Bio
	}
	h.mu.Unlock()
	return api.ProfileReceipt{Key: stranger, Version: h.profile.Version, State: api.Pending}, h.write(ctx, change)
}

func (h holdingPeer) Profile(ctx context.Context, key string) (api.Answer[api.Profile], error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.scriptedPeer.Profile(ctx, key)
}

func TestAHeldEditIsNotTakenForTheProfile(t *testing.T) {
	peer := holdingPeer{&scriptedPeer{
		writes: make(chan any, 1), identities: []api.Identity{{Name: "default", Key: stranger}},
		profile: api.Profile{Username: "ada", Bio: "my address", Version: 7},
	}}
	page := open(t, linkTo(t, peer).url)
	page.sees("#open-pending", "1")
	page.click("#open-profile")
	page.hasValue("#username", "ada")
	page.fill("#bio", "moved")
	page.fill("#display-name", "Ada"+kb.Enter)
	if change := receive(page, peer.writes).(api.ProfileChange); change.Bio == nil {
		t.Fatal("the form's bio was not sent")
	}
	page.sees("#activity", "Your profile is updated")
}

// tyingPeer calls an edit pending under the version that another device's has, and then lists nothing.
type tyingPeer struct{ *scriptedPeer }

func (p tyingPeer) ChangeProfile(ctx context.Context, change api.ProfileChange) (api.ProfileReceipt, error) {
	return api.ProfileReceipt{Key: stranger, Version: p.profile.Version, State: api.Pending}, p.write(ctx, change)
}

func TestAnEditIsNotCalledSavedForItsVersionAlone(t *testing.T) {
	page := open(t, linkTo(t, tyingPeer{&scriptedPeer{
		writes: make(chan any, 1), identities: []api.Identity{{Name: "default", Key: stranger}},
		profile: api.Profile{Username: "ada", Bio: "another device's", Version: 7},
	}}).url)
	page.click("#open-profile")
	page.hasValue("#username", "ada")
	page.fill("#display-name", "Ada"+kb.Enter)
	page.sees("#activity", "does not have this change")
}

// cutoffPeer begins every purge a minute ago, and is on a link that carries only a patient page of one post.
type cutoffPeer struct {
	*feedPeer
	deleted chan string
}

func (c cutoffPeer) Search(ctx context.Context, request api.Request) (api.Answer[api.Post], error) {
	if request.Limit > 1 || !request.Patient {
		return api.Answer[api.Post]{Partial: true}, nil
	}
	return c.feedPeer.Search(ctx, request)
}

func (cutoffPeer) Prepare(_ context.Context, write api.Write) (api.Prepared, error) {
	return api.Prepared{Messages: [][]byte{[]byte("murmur" + write.Delete)}}, nil
}

func (c cutoffPeer) Submit(_ context.Context, signed api.Prepared) (api.Outcome, error) {
	if id := strings.TrimPrefix(string(signed.Messages[0]), "murmur"); id != "" {
		c.posts.Store(new(slices.DeleteFunc(slices.Clone(*c.posts.Load()), func(p api.Post) bool { return p.ID == id })))
		c.deleted <- id
	}
	return api.Outcome{State: api.Saved, Until: time.Now().Add(-time.Minute)}, nil
}

func TestAKeyFilesPurgeTakesAPostThatIsDatedAheadEvenOnAPoorLink(t *testing.T) {
	peer := cutoffPeer{&feedPeer{scriptedPeer: &scriptedPeer{}}, make(chan string, 2)}
	posts := postsOf("ahead", "old")
	posts[1].Time = posts[1].Time.Add(-time.Hour)
	peer.posts.Store(&posts)
	public, secret, _ := ed25519.GenerateKey(nil) // it never fails
	page := open(t, linkTo(t, peer).url)
	page.click("#open-profile")
	page.openKeyFile(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(secret))}))
	page.sees("#own-key", hex.EncodeToString(public[:2]))
	page.toggle("#leaving")
	page.click("#leaving-steps li:first-child button")
	page.click("#confirm")
	page.until(`/deleted so far|Not finished|Not confirmed/.test(document.querySelector("#activity").textContent)`)
	page.want(`document.querySelector("#activity").textContent.includes("deleted so far")`)
	if first := receive(page, peer.deleted); first != "ahead" {
		t.Errorf("it began with the post %q", first)
	}
}

func TestAMuteThatIsMadeWhileThePageAsksIsNotPublishedUnasked(t *testing.T) {
	peer := lonePeer(t)
	must(0, peer.SetMuted(t.Context(), stranger, true))
	page := open(t, linkTo(t, peer).url)
	page.click("#open-profile")
	page.sees("#profile-fields:enabled", "")
	page.click("#publish-mutes")
	page.sees("#confirm-text", "1 key.")
	must(0, peer.SetMuted(t.Context(), strings.Repeat("ab", 32), true))
	page.click("#confirm")
	const asksAgain = `document.querySelector("#confirm-dialog[open]")?.textContent.includes("2 keys")`
	page.until(asksAgain + ` || /as you asked|Not confirmed|It has/.test(document.querySelector("#activity").textContent)`)
	page.want(asksAgain)
}

func TestThePageWaitsForTheRateOfALongList(t *testing.T) {
	peer := lonePeer(t)
	must(0, peer.SetMuted(t.Context(), stranger, true))
	link := linkTo(t, peer)
	link.divert("POST /v1/mute-list-changes/", func(w http.ResponseWriter, _ *http.Request) {
		httpapi.WriteError(w, &api.RateLimitError{RetryAfter: time.Second})
	})
	page := open(t, link.url)
	page.click("#open-profile")
	page.sees("#profile-fields:enabled", "")
	page.click("#publish-mutes")
	page.click("#confirm")
	page.sees("#activity .detail", "Waiting for this identity’s rate")
	link.divert("POST /v1/mute-list-changes/", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(api.MuteListReceipt{Listed: 1, State: api.Saved}) // the page would say so
	})
	page.sees("#activity .detail", "It has 1 key.")
}

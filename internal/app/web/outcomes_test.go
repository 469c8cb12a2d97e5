package web_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
)

func TestALaterPostWithTheSameWordsIsMade(t *testing.T) {
	peer := lonePeer(t)
	link := linkTo(t, peer)
	page := open(t, link.url)
	mend := link.loseReplies("POST /v1/posts")
	page.post("good morning")
	page.sees("#compose-error", "it will not be posted twice")
	mend()
	page.fill("#draft", kb.Backspace+kb.Escape)
	page.post("good morning")
	page.sees("#activity .badge", "pending")
	wantPending(t, peer, "post by default", "post by default")
}

func TestARepeatSaysWhatBecameOfTheFirstTry(t *testing.T) {
	peer := lonePeer(t)
	link := linkTo(t, peer)
	page := open(t, link.url)
	mend := link.loseReplies("POST /v1/posts")
	page.post("good morning")
	page.sees("#compose-error", "it will not be posted twice")
	must(peer.Cancel(t.Context(), must(peer.Pending(t.Context()))[0].ID))
	mend()
	page.click("#publish")
	page.sees("#compose-error", "deleted or cancelled since")

	mend = link.loseReplies("POST /v1/posts")
	page.click("#publish")
	page.sees("#compose-error", "it will not be posted twice")
	mend()
	page.click("#publish")
	page.sees("#activity li", "Your tries made one post, dated")
	wantPending(t, peer, "post by default")
}

func TestALostReplyIsNoRefusal(t *testing.T) {
	peer := lonePeer(t)
	must(peer.SetProfile(t.Context(), api.ProfileDraft{Username: "ada", Bio: "old"}))
	link := linkTo(t, peer)
	page := open(t, link.url)
	mend := link.loseReplies("PATCH /v1/profile")
	page.click("#open-profile")
	page.fill("#bio", "rash")
	page.click("#save-profile")
	page.sees("#profile-error", "Not confirmed")

	// The form is as it began, but the profile is not.
	mend()
	page.fill("#bio", "old")
	page.click("#save-profile")
	page.sees("#activity .badge", "pending")
	if writes := must(peer.Pending(t.Context())); writes[len(writes)-1].Profile.Bio != "old" {
		t.Errorf("the profile ends as %+v", writes[len(writes)-1].Profile)
	}

	link.loseReplies("POST /v1/purges")
	page.confirmStep("all your posts")
	page.sees("#activity li:first-child .badge", "unconfirmed")

	link.loseReplies("DELETE /v1/pending")
	page.click("#open-pending")
	page.sees("#pending li:last-child", "is held") // until then the list and the purge's buttons change
	page.click("#pending li:last-child button:last-child")
	page.sees("#pending-error", "Not confirmed")
}

// outboxPeer has pending writes that end as the test says.
type outboxPeer struct {
	*scriptedPeer
	outbox  atomic.Pointer[[]api.PendingWrite]
	cancels atomic.Int32
	// purgeEnds is the reply to the repeat of a purge, or nil if that was cancelled.
	purgeEnds *api.PurgeReceipt
}

func withOutbox(writes ...api.PendingWrite) *outboxPeer {
	peer := &outboxPeer{scriptedPeer: &scriptedPeer{
		answers: map[string]api.Answer[api.Post]{}, identities: []api.Identity{{Name: "default", Key: stranger}},
	}}
	peer.setOutbox(writes...)
	return peer
}

func (o *outboxPeer) setOutbox(writes ...api.PendingWrite) {
	for i := range writes {
		writes[i].Key, writes[i].As, writes[i].Waiting = stranger, "default", api.ForNetwork
	}
	o.outbox.Store(&writes)
}

func (o *outboxPeer) Pending(context.Context) ([]api.PendingWrite, error) {
	return *o.outbox.Load(), nil
}

// Cancel takes the first write for a post that has partly gone out.
func (o *outboxPeer) Cancel(_ context.Context, id string) (api.State, error) {
	o.cancels.Add(1)
	o.setOutbox(append(slices.Clone((*o.outbox.Load())[1:]), api.PendingWrite{ID: id, Kind: api.DeleteWrite})...)
	return api.Pending, nil
}

func (o *outboxPeer) Delete(_ context.Context, id, _ string) (api.State, error) {
	o.setOutbox(api.PendingWrite{ID: id, Kind: api.DeleteWrite})
	return api.Pending, nil
}

func (o *outboxPeer) DeletePosts(ctx context.Context, purge api.Purge) (api.PurgeReceipt, error) {
	if err := o.write(ctx, purge); err != nil {
		return api.PurgeReceipt{}, err
	}
	switch {
	case purge.Until.IsZero():
		o.setOutbox(api.PendingWrite{ID: "purge", Kind: api.PurgeWrite, Deleted: 2})
		return api.PurgeReceipt{State: api.Pending, Until: time.Now()}, nil
	case o.purgeEnds == nil:
		return api.PurgeReceipt{}, api.Errorf(api.ErrConflict, "it was cancelled")
	}
	return *o.purgeEnds, nil
}

func TestADoubleClickCancelsOnePostAndSaysThatItIsOut(t *testing.T) {
	peer := withOutbox(
		api.PendingWrite{ID: "a", Kind: api.PostWrite, Text: "first", Cancellable: true},
		api.PendingWrite{ID: "b", Kind: api.PostWrite, Text: "second", Cancellable: true})
	page := open(t, linkTo(t, peer).url)
	page.click("#open-pending")
	page.click("#pending li:first-child button")
	page.sees("#pending li:first-child", "second")
	at := run(page, chromedp.Evaluate[[2]float64](`(({x, y}) => [x + 5, y + 5])(document.querySelector("#pending button").getBoundingClientRect())`))
	page.do(chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(2)))
	page.sees("#activity li", "others may read it until its delete is saved")
	peer.setOutbox()
	page.sees("#activity li", "is gone from every search")
	if n := peer.cancels.Load(); n != 1 {
		t.Errorf("%d writes were cancelled", n)
	}
}

func TestAPurgeSaysHowItEnded(t *testing.T) {
	for want, ends := range map[string]*api.PurgeReceipt{
		"5 posts, gone from every search within 10 s. Still public: 1 post": {State: api.Saved, Deleted: 5, Spared: 1},
		"stopped before its end, with at least 2 posts deleted":             nil,
	} {
		peer := withOutbox()
		peer.purgeEnds = ends
		page := open(t, linkTo(t, peer).url)
		page.confirmStep("all your posts")
		page.sees("#activity li", "2 deleted so far")
		peer.setOutbox()
		page.sees("#activity li", want)
	}
}

func TestAPurgeEndsBesideOneThatWaitsForConfirmation(t *testing.T) {
	peer := withOutbox()
	peer.purgeEnds = &api.PurgeReceipt{State: api.Saved, Deleted: 5}
	page := open(t, linkTo(t, peer).url)
	page.confirmStep("all your posts")
	page.sees("#activity li", "2 deleted so far")
	peer.outbox.Store(&[]api.PendingWrite{{ID: "earlier", Kind: api.PurgeWrite, Key: stranger, As: "default", Waiting: api.ForConfirmation}})
	page.sees("#activity li", "5 posts, gone")
}

func TestEditAgainBringsBackOnlyTheFieldsThatTheChangeSet(t *testing.T) {
	peer := twoIdentities(t)
	must(peer.SetProfile(t.Context(), api.ProfileDraft{Username: "ada", Bio: "a long story", As: "work"}))
	must(peer.ChangeProfile(t.Context(), api.ProfileChange{Bio: new(""), As: "work"}))
	page := open(t, linkTo(t, peer).url)
	page.click("#open-pending")
	page.click("#pending li:last-child button")
	page.until(`document.querySelectorAll("#pending li").length === 1`)
	page.press(kb.Escape)
	must(peer.ChangeProfile(t.Context(), api.ProfileChange{Username: new("lovelace"), As: "work"}))
	page.click("#activity span button")
	page.hasValue("#username", "lovelace")
	page.hasValue("#bio", "")
}

func TestACancelledProfileEditKeepsItsText(t *testing.T) {
	peer := twoIdentities(t)
	must(peer.SetProfile(t.Context(), api.ProfileDraft{Username: "ada", Bio: "a long story", As: "work"}))
	page := open(t, linkTo(t, peer).url)
	page.click("#open-pending")
	page.click("#pending button")
	page.sees("#none-pending", "")
	page.press(kb.Escape)
	page.click("#activity span button")
	page.hasValue("#bio", "a long story")
	page.hasValue("#identity", "work")
}

package web_test

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
)

// twoIdentities is a lone peer with the identities "default" and "work".
func twoIdentities(t *testing.T) api.Peer {
	t.Helper()
	peer := lonePeer(t)
	must(peer.CreateIdentity(t.Context(), api.DefaultIdentity, ""))
	must(peer.CreateIdentity(t.Context(), "work", ""))
	return peer
}

func (p *tab) useIdentity(name string) {
	p.t.Helper()
	p.click("#open-profile")
	p.sees("#profile-fields:enabled", "")
	p.choose("#identity", name)
	p.hasValue("#identity", name)
	p.sees("#profile-fields:enabled", "")
	p.press(kb.Escape)
}

// wantPending checks who has made the pending writes, each given as "kind by name".
func wantPending(t *testing.T, peer api.Peer, want ...string) {
	t.Helper()
	var got []string
	for _, write := range must(peer.Pending(t.Context())) {
		got = append(got, string(write.Kind)+" by "+write.As)
	}
	if strings.Join(got, ", ") != strings.Join(want, ", ") {
		t.Fatalf("pending: %q, want %q", got, want)
	}
}

func newKeyFile() []byte {
	_, secret, _ := ed25519.GenerateKey(nil) // it never fails
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(secret))})
}

func TestASlowPeerLeavesNoStepOfThePreviousIdentityWithinReach(t *testing.T) {
	peer, work := withOutbox(), api.Identity{Name: "work", Key: strings.Repeat("ab", 32)}
	peer.identities, peer.writes = append(peer.identities, work), make(chan any, 2)
	link := linkTo(t, peer)
	page := open(t, link.url)
	page.click("#open-profile")
	page.toggle("#leaving")
	page.sees("#leaving-steps", "Delete all your posts")

	arrived, release := link.hold("GET /v1/imports")
	page.choose("#identity", "work")
	receive(page, arrived)
	if page.holds(`document.querySelector("#leaving-steps button")`) {
		t.Fatal("the previous identity's steps are still there")
	}
	release()
	page.click("#leaving-steps li:first-child button")
	page.sees("#confirm-dialog", "As work ("+work.Key[:4])
	page.click("#confirm")
	if as := receive(page, peer.writes).(api.Purge).As; as != work.Key {
		t.Errorf("deleted the posts of %q", as)
	}
}

func TestAReloadWithThePeerDownKeepsTheIdentity(t *testing.T) {
	peer := twoIdentities(t)
	link := linkTo(t, peer)
	page := open(t, link.url)
	page.useIdentity("work")
	mend := link.divert("GET /v1/", breakOff)
	page.do(chromedp.Reload())
	page.click("#open-compose")
	page.fill("#draft", "from my desk")
	mend()
	page.click("#publish")
	page.sees("#activity li", "from my desk")
	wantPending(t, peer, "post by work")
}

func TestAnIdentityThatIsGoneIsNotReplaced(t *testing.T) {
	peer := twoIdentities(t)
	link := linkTo(t, peer)
	page := open(t, link.url)
	page.useIdentity("work")
	page.click("#open-compose")
	if err := peer.RemoveIdentity(t.Context(), "work"); err != nil {
		t.Fatal(err)
	}
	must(peer.CreateIdentity(t.Context(), "work", ""))
	page.fill("#draft", "by the key that is shown")
	page.click("#publish")
	page.until(`document.querySelector("#compose-error").textContent || document.querySelector("#activity li")`)
	wantPending(t, peer)

	page.press(kb.Escape)
	page.click("#open-profile")
	page.openKeyFile(newKeyFile())
	page.until(`document.querySelector("#identity").selectedOptions[0].text.startsWith("key file")`)
	other := open(t, link.url)
	other.post("by a key that this tab lacks")
	other.sees("#compose-error", "no longer has the key")
	wantPending(t, peer)
}

func TestEditAgainKeepsTheAuthor(t *testing.T) {
	peer := twoIdentities(t)
	must(peer.Publish(t.Context(), api.Draft{Text: "from my desk", As: "work"}))
	page := open(t, linkTo(t, peer).url)
	page.click("#open-pending")
	page.click("#pending button")
	page.sees("#none-pending", "")
	page.press(kb.Escape)
	page.click("#activity span button")
	page.hasValue("#draft", "from my desk")
	page.click("#publish")
	page.sees("#activity .badge", "pending")
	wantPending(t, peer, "post by work")
}

func TestAnEditOfAKeyFileThatIsOvertakenIsPreparedAgain(t *testing.T) {
	peer := &overtakenPeer{scriptedPeer: &scriptedPeer{}, refusal: api.ErrOvertaken}
	page := open(t, linkTo(t, peer).url)
	page.click("#open-profile")
	page.openKeyFile(newKeyFile())
	page.until(`document.querySelector("#identity").selectedOptions[0].text.startsWith("key file")`)
	page.fill("#username", "wren"+kb.Enter)
	page.sees("#activity li:has(.good)", "@wren")
}

func TestAnEditOfAKeyFileThatIsCancelledIsNotSentAgain(t *testing.T) {
	peer := &overtakenPeer{scriptedPeer: &scriptedPeer{}, refusal: api.Errorf(api.ErrConflict, "it was cancelled")}
	page := open(t, linkTo(t, peer).url)
	page.click("#open-profile")
	page.openKeyFile(newKeyFile())
	page.until(`document.querySelector("#identity").selectedOptions[0].text.startsWith("key file")`)
	page.fill("#username", "wren"+kb.Enter)
	page.until(`document.querySelector("#profile-error").textContent || document.querySelector("#activity li")`)
	page.want(`document.querySelector("#profile-error").textContent.includes("cancelled")`)
}

// overtakenPeer has a newer profile after the first prepare.
type overtakenPeer struct {
	*scriptedPeer
	version atomic.Uint64
	refusal error
}

func (o *overtakenPeer) Prepare(context.Context, api.Write) (api.Prepared, error) {
	return api.Prepared{Messages: [][]byte{[]byte("murmur")}, Base: new(o.version.Swap(1))}, nil
}

func (o *overtakenPeer) Submit(_ context.Context, signed api.Prepared) (api.Outcome, error) {
	if signed.Base == nil || *signed.Base != o.version.Load() {
		return api.Outcome{}, o.refusal
	}
	return api.Outcome{State: api.Saved, Profile: &api.ProfileReceipt{Key: stranger, State: api.Saved}}, nil
}

func TestWhatIsOpenedWhileAProfileLoadsStaysOpen(t *testing.T) {
	link := linkTo(t, withOutbox())
	page := open(t, link.url)
	arrived, release := link.hold("GET /v1/profiles")
	page.click("#open-profile")
	receive(page, arrived)
	page.toggle("#profile-fields")
	release()
	page.sees("#profile-payload:enabled", "")
}

package web_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

func (p *tab) onAPhone() *tab {
	p.t.Helper()
	p.do(chromedp.EmulateViewport(375, 667, chromedp.EmulateTouch))
	return p
}

// download clicks, and returns the file of that name that the browser then saves.
func (p *tab) download(selector, name string) []byte {
	p.t.Helper()
	dir := p.t.TempDir()
	must(chromedp.Call(p.ctx, cdpbrowser.SetDownloadBehavior,
		cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: dir}))
	p.click(selector)
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(25 * time.Millisecond) {
		if content, _ := os.ReadFile(filepath.Join(dir, name)); len(content) > 0 {
			return content
		}
	}
	p.t.Fatalf("the browser saved no %s", name)
	return nil
}

func wantIdentities(t *testing.T, peer api.Peer, want ...api.Identity) {
	t.Helper()
	if got := must(peer.Identities(t.Context())); !slices.Equal(got, want) {
		t.Fatalf("identities: %v, want %v", got, want)
	}
}

func fingerprintOf(key string) string {
	return key[:4] + "-" + key[4:8] + "-" + key[8:12] + "-" + key[12:16]
}

func TestAnIdentityIsSavedAndTakenToADeviceBeforeItsFirstPost(t *testing.T) {
	first, second := lonePeer(t), lonePeer(t)
	me := must(first.CreateIdentity(t.Context(), api.DefaultIdentity, ""))
	secret := must(first.Secret(t.Context(), me.Name))
	page := open(t, serve(t, httpapi.Config{Peer: first}).PageURL()).onAPhone()
	page.click("#open-profile")
	page.sees("#profile-fields:enabled", "")
	page.counts(".first-key", 0)
	page.toggle("#saving")
	file := page.download("#download-secret", "murmur-"+fingerprintOf(me.Key)+".secret")
	if string(file) != secret+"\n" {
		t.Fatal("the file is not what the command exports")
	}
	page.click("#show-secret")
	page.sees("#secret", secret)
	page.picture("save-identity")
	page.press(kb.Escape)
	page.until(`!document.body.textContent.includes("murmur1-")`)

	page = open(t, serve(t, httpapi.Config{Peer: second}).PageURL()).onAPhone()
	page.click("#open-compose")
	page.fill("#draft", "from my phone")
	page.sees("#compose .first-key", "makes a new identity")
	page.picture("first-post")
	page.click("#compose .first-key button")
	page.focusIsOn("#pasted-secret")
	page.picture("bring-identity")
	page.openKeyFile(file)
	page.sees("#own-key", fingerprintOf(me.Key))
	page.press(kb.Escape)
	page.click("#open-compose")
	page.hasValue("#draft", "from my phone")
	page.counts(".first-key", 0)
	page.click("#publish")
	page.sees("#activity", "from my phone")
	wantIdentities(t, second, me)
	wantPending(t, second, "post by default")
}

func TestAPastedSecretReplacesNoIdentityAndIsAddedOnce(t *testing.T) {
	first, second := lonePeer(t), lonePeer(t)
	me := must(first.CreateIdentity(t.Context(), api.DefaultIdentity, ""))
	secret := must(first.Secret(t.Context(), me.Name))
	stray := must(second.CreateIdentity(t.Context(), api.DefaultIdentity, ""))
	page := open(t, serve(t, httpapi.Config{Peer: second}).PageURL())
	page.click("#open-profile")
	page.sees("#profile-fields:enabled", "")
	page.toggle("#key-files")
	for _, bad := range [][2]string{{" ", "A secret starts with"}, {secret[:50], "not a whole secret"}} {
		page.fill("#pasted-secret", bad[0]+kb.Enter)
		page.sees("#key-error", bad[1])
		wantIdentities(t, second, stray)
	}
	for range 2 {
		page.fill("#pasted-secret", " "+secret+" "+kb.Enter)
		page.counts("#pasted-secret", 0)
		page.sees("#profile-fields:enabled", "")
		page.sees("#own-key", fingerprintOf(me.Key))
		wantIdentities(t, second, stray, api.Identity{Name: "identity-2", Key: me.Key})
		page.toggle("#key-files")
	}
}

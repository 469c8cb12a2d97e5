package web_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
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

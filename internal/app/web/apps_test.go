package web_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (p *tab) openKeyFile(content []byte) {
	p.t.Helper()
	path := filepath.Join(p.t.TempDir(), "key.pem")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		p.t.Fatal(err)
	}
	p.sees("#profile-fields:enabled", "")
	if !p.holds(`document.querySelector("#key-files").open`) {
		p.toggle("#key-files")
	}
	p.do(chromedp.SetUploadFiles(chromedp.CSS("#key-file"), []string{path}))
}

// liveAsAnAppsKey goes from a key's first write to its leaving. own is the page's peer.
func liveAsAnAppsKey(t *testing.T, page *tab, own, other api.Peer, parent string) {
	public, secret, _ := ed25519.GenerateKey(nil) // it never fails
	key, file := hex.EncodeToString(public), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(secret))})

	page.click("#open-profile")
	page.openKeyFile([]byte("not a key"))
	page.sees("#key-error", "holds no unencrypted Ed25519 key")
	page.openKeyFile(file)
	page.sees("#own-key", key[:4]+"-"+key[4:8])
	page.toggle("#profile-fields")
	page.fill("#profile-payload", "0x00ff10")
	page.picture("key-file")
	page.fill("#username", "wren"+kb.Enter)
	page.sees("#activity li:has(.good)", "@wren")
	profiles := must(other.Profile(t.Context(), key)).Results
	if len(profiles) != 1 || !bytes.Equal(profiles[0].Payload, []byte{0, 0xff, 0x10}) {
		t.Fatalf("another peer has the profiles %+v", profiles)
	}

	reply := `{"reply_to":"` + parent + `"}`
	page.click("#open-compose")
	page.toggle("#compose")
	page.fill("#draft-payload", reply)
	page.fill("#draft", "a wren replies")
	page.click("#publish")
	page.sees("#activity li:has(.good)", "a wren replies")
	posts := must(other.Search(t.Context(), api.Request{Query: "from:" + key})).Results
	if len(posts) != 1 || string(posts[0].Payload) != reply || !ed25519.Verify(public, posts[0].Signed, posts[0].Signature) {
		t.Fatalf("another peer has the posts %+v", posts)
	}
	page.fill("#query", "from:me")
	page.sees("#results .text", "a wren replies")
	page.click("#results .payload summary")
	page.picture("payload")
	page.click("#results .payload a")
	page.sees("#results .text", "who sings in the hedge?")

	page.do(chromedp.Reload())
	page.post("a wren again")
	page.sees("#compose-error", "no longer has the key")
	page.press(kb.Escape)
	page.click("#open-profile")
	page.openKeyFile(file)
	page.hasValue("#profile-payload", "0x00ff10")
	page.holds(`document.querySelector("dialog[open]").close()`) // it may still be loading, and moving the focus
	page.post("a wren again")
	page.sees("#activity li:has(.good)", "a wren again")
	page.fill("#query", "from:me")
	page.counts("#results .username", 2)
	page.click("#results .delete")
	page.click("#confirm")
	page.counts("#results li", 1)

	if slices.ContainsFunc(must(own.Identities(t.Context())), func(held api.Identity) bool { return held.Key == key }) {
		t.Error("the peer holds the key")
	}

	page.leaveBy("all your posts")
	page.leaveBy("your profile")
	page.leaveBy("the key from this tab")
	if left := must(other.Search(t.Context(), api.Request{Query: "from:" + key})).Results; len(left) > 0 {
		t.Errorf("these posts are left: %+v", left)
	}
	if left := must(other.Profile(t.Context(), key)).Results; len(left) > 0 {
		t.Errorf("the profile is left: %+v", left)
	}
}

func TestPayloadsAreShownFaithfullyAndAsText(t *testing.T) {
	posts := postsOf("markup", "bytes", "looks like bytes", "invisible", "none")
	for i, payload := range []string{"<b>bold</b>", "\x00\xff", "0xab", "a\u202eb"} {
		posts[i].Payload = []byte(payload)
	}
	page := openScripted(t, &scriptedPeer{answers: map[string]api.Answer[api.Post]{"all": {Results: posts}}})
	page.fill("#query", "all")
	page.counts("#results .payload", 4)
	page.sees("#results .payload summary", "App data, 11 bytes")
	page.until(`[...document.querySelectorAll(".payload code")].map((code) => code.textContent).join() === "<b>bold</b>,0x00ff,0x30786162,0x61e280ae62"`)
}

func TestAProfileEditLeavesAnAppsPayloadAlone(t *testing.T) {
	peer := &scriptedPeer{
		writes: make(chan any, 1), identities: []api.Identity{{Name: "default", Key: stranger}},
		profile: api.Profile{Username: "ada", Payload: []byte(" an app's \n")},
	}
	page := openScripted(t, peer)
	page.click("#open-profile")
	page.hasValue("#profile-payload", " an app's \n")
	page.fill("#username", "lovelace"+kb.Enter)
	if change := receive(page, peer.writes).(api.ProfileChange); change.Payload != nil {
		t.Errorf("the payload became %q", *change.Payload)
	}
}

func TestABusyPeerIsNamedAndAskedAgain(t *testing.T) {
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{}, unanswered: &api.BusyError{RetryAfter: time.Second}}
	page := openScripted(t, peer)
	page.fill("#query", "storm")
	page.sees("#summary", "Your peer is busy with other searches. Asking again")
	peer.setAnswer("storm", api.Answer[api.Post]{Results: postsOf("a storm")})
	page.sees("#results .text", "a storm")
}

package writes_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAnAppPostsRenamesAndDeletesWithAKeyOfItsOwn(t *testing.T) {
	InWorldWithWork(t, 10, func(t *testing.T, w *World, phone *Peer) {
		draft := api.Draft{Text: "storm", Payload: []byte("reply"), RequestID: "one"}
		post := Must(App(phone).Publish(w.Ctx, draft))
		Must(App(phone).Publish(w.Ctx, draft))
		w.Expect("from:"+hex.EncodeToString(AppKey), post)
		found := Must(w.Peers[1].Search(w.Ctx, api.Request{Query: "storm"})).Results[0]
		if !ed25519.Verify(AppKey, found.Signed, found.Signature) || !bytes.Contains(found.Signed, []byte("reply")) {
			t.Fatalf("the result is not signed by the app's key, with its payload: %+v", found)
		}

		Must(App(phone).SetProfile(w.Ctx, api.ProfileDraft{Username: "heron", Bio: "wades"}))
		Must(App(w.Peers[2]).ChangeProfile(w.Ctx, api.ProfileChange{Username: new("egret")}))
		if state := Must(App(w.Peers[3]).Delete(w.Ctx, post.ID, "")); state != api.Saved {
			t.Fatalf("a delete through another peer is %s", state)
		}
		time.Sleep(Due)
		w.Expect("storm")
		if people := Must(w.Peers[4].People(w.Ctx, api.Request{Query: "egret"})).Results; len(people) != 1 || people[0].Bio != "wades" {
			t.Fatalf("found %+v", people)
		}
		if identities := Must(phone.Identities(w.Ctx)); len(identities) > 0 {
			t.Fatalf("the peer has made %+v", identities)
		}
	})
}

func TestAnAppsPendingPostsAreSavedWithoutItAndWithinItsRate(t *testing.T) {
	InWorldWithWork(t, 1, func(t *testing.T, w *World, phone *Peer) {
		Offline(phone, true)
		var posts []api.Receipt
		for range 2 {
			NextPeriod()
			posts = append(posts, Must(App(phone).Publish(w.Ctx, api.Draft{Text: "storm"})))
		}
		w.Restart(phone)
		Offline(phone, false)
		w.Drain(phone)
		w.Expect("storm", posts...)
		if _, err := App(w.Peers[1]).Publish(w.Ctx, api.Draft{Text: "storm"}); !isRefusal(err) {
			t.Fatalf("a post through another peer in the same period: %v", err)
		}
	})
}

func TestABadlySignedWriteIsRefusedAndLeavesNothing(t *testing.T) {
	InWorldWithWork(t, 10, func(t *testing.T, w *World, phone *Peer) {
		write := api.Write{Key: hex.EncodeToString(AppKey), Post: &api.Draft{Text: "storm"}}
		signedAt := func(p *Peer) api.Prepared {
			prepared := Must(p.Prepare(w.Ctx, write))
			for _, message := range prepared.Messages {
				prepared.Signatures = append(prepared.Signatures, ed25519.Sign(AppSecret, message))
			}
			return prepared
		}
		for name, spoil := range map[string]func(*api.Prepared){
			"nothing":               func(p *api.Prepared) { *p = api.Prepared{} },
			"no signatures":         func(p *api.Prepared) { p.Signatures = nil },
			"a short signature":     func(p *api.Prepared) { p.Signatures[0] = p.Signatures[0][1:] },
			"an altered text":       func(p *api.Prepared) { p.Messages[0] = append(p.Messages[0], 's') },
			"no permit":             func(p *api.Prepared) { p.Messages, p.Signatures = p.Messages[:1], p.Signatures[:1] },
			"another peer's permit": func(p *api.Prepared) { *p = signedAt(w.Peers[0]) },
		} {
			signed := signedAt(phone)
			spoil(&signed)
			if _, err := phone.Submit(w.Ctx, signed); !errors.Is(err, api.ErrInvalid) {
				t.Errorf("%s: %v", name, err)
			}
		}
		w.ExpectListed(phone)
		if outcome := Must(phone.Submit(w.Ctx, signedAt(phone))); outcome.State != api.Saved || len(signedAt(phone).Messages) != 1 {
			t.Errorf("a good one is %s, and the permit should not be asked for again", outcome.State)
		}
	})
}

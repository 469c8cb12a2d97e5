package node_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/network"
	"github.com/murmur-search/murmur/internal/node"
)

var (
	appSecret = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))
	appKey    = appSecret.Public().(ed25519.PublicKey)
)

// inWorldWithWork runs a test with a phone, in a network that asks for work which appKey lacks.
func inWorldWithWork(t *testing.T, rate int, test func(t *testing.T, w *world, phone *peer)) {
	const work = 5
	t.Parallel()
	if network.HasWork(appKey, work) {
		t.Fatal("the key has the work by chance")
	}
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, rate)
		w.tune = func(cfg *node.Config) { cfg.Work = new(work) }
		w.grow(6)
		w.tune = func(cfg *node.Config) { cfg.Work, cfg.ClientOnly = new(work), true }
		test(t, w, w.add())
	})
}

func app(p *peer) api.Peer { return must(api.WithSigner(p, appSecret)) }

func TestAnAppPostsRenamesAndDeletesWithAKeyOfItsOwn(t *testing.T) {
	inWorldWithWork(t, 10, func(t *testing.T, w *world, phone *peer) {
		draft := api.Draft{Text: "storm", Payload: []byte("reply"), RequestID: "one"}
		post := must(app(phone).Publish(w.ctx, draft))
		must(app(phone).Publish(w.ctx, draft))
		w.expect("from:"+hex.EncodeToString(appKey), post)
		found := must(w.peers[1].Search(w.ctx, api.Request{Query: "storm"})).Results[0]
		if !ed25519.Verify(appKey, found.Signed, found.Signature) || !bytes.Contains(found.Signed, []byte("reply")) {
			t.Fatalf("the result is not signed by the app's key, with its payload: %+v", found)
		}

		must(app(phone).SetProfile(w.ctx, api.ProfileDraft{Username: "heron", Bio: "wades"}))
		must(app(w.peers[2]).ChangeProfile(w.ctx, api.ProfileChange{Username: new("egret")}))
		if state := must(app(w.peers[3]).Delete(w.ctx, post.ID, "")); state != api.Saved {
			t.Fatalf("a delete through another peer is %s", state)
		}
		time.Sleep(due)
		w.expect("storm")
		if people := must(w.peers[4].People(w.ctx, api.Request{Query: "egret"})).Results; len(people) != 1 || people[0].Bio != "wades" {
			t.Fatalf("found %+v", people)
		}
		if identities := must(phone.Identities(w.ctx)); len(identities) > 0 {
			t.Fatalf("the peer has made %+v", identities)
		}
	})
}

func TestAnAppsPendingPostsAreSavedWithoutItAndWithinItsRate(t *testing.T) {
	inWorldWithWork(t, 1, func(t *testing.T, w *world, phone *peer) {
		offline(phone, true)
		var posts []api.Receipt
		for range 2 {
			nextPeriod()
			posts = append(posts, must(app(phone).Publish(w.ctx, api.Draft{Text: "storm"})))
		}
		w.restart(phone)
		offline(phone, false)
		w.drain(phone)
		w.expect("storm", posts...)
		if _, err := app(w.peers[1]).Publish(w.ctx, api.Draft{Text: "storm"}); !isRefusal(err) {
			t.Fatalf("a post through another peer in the same period: %v", err)
		}
	})
}

func TestABadlySignedWriteIsRefusedAndLeavesNothing(t *testing.T) {
	inWorldWithWork(t, 10, func(t *testing.T, w *world, phone *peer) {
		write := api.Write{Key: hex.EncodeToString(appKey), Post: &api.Draft{Text: "storm"}}
		signedAt := func(p *peer) api.Prepared {
			prepared := must(p.Prepare(w.ctx, write))
			for _, message := range prepared.Messages {
				prepared.Signatures = append(prepared.Signatures, ed25519.Sign(appSecret, message))
			}
			return prepared
		}
		for name, spoil := range map[string]func(*api.Prepared){
			"nothing":               func(p *api.Prepared) { *p = api.Prepared{} },
			"no signatures":         func(p *api.Prepared) { p.Signatures = nil },
			"a short signature":     func(p *api.Prepared) { p.Signatures[0] = p.Signatures[0][1:] },
			"an altered text":       func(p *api.Prepared) { p.Messages[0] = append(p.Messages[0], 's') },
			"no permit":             func(p *api.Prepared) { p.Messages, p.Signatures = p.Messages[:1], p.Signatures[:1] },
			"another peer's permit": func(p *api.Prepared) { *p = signedAt(w.peers[0]) },
		} {
			signed := signedAt(phone)
			spoil(&signed)
			if _, err := phone.Submit(w.ctx, signed); !errors.Is(err, api.ErrInvalid) {
				t.Errorf("%s: %v", name, err)
			}
		}
		w.expectListed(phone)
		if outcome := must(phone.Submit(w.ctx, signedAt(phone))); outcome.State != api.Saved || len(signedAt(phone).Messages) != 1 {
			t.Errorf("a good one is %s, and the permit should not be asked for again", outcome.State)
		}
	})
}

package web_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

func TestASocialAppOnRealPeers(t *testing.T) {
	findBrowser(t)
	network := startNetwork(t)
	at := func(t *testing.T, peer int) *tab {
		return open(t, serve(t, httpapi.Config{Peer: network.Peers[peer].Client()}).PageURL())
	}

	t.Run("a thread and a busy hashtag", func(t *testing.T) {
		publish(t, network.Peers[4], "Is the #causeway open?")
		bob := at(t, 5)
		bob.fill("#query", "#causeway")
		bob.click("#results .answer")
		bob.sees("#compose-title", "Reply")
		bob.fill("#draft", "The #causeway is under water")
		bob.picture("reply")
		bob.click("#publish")
		bob.sees("#activity .badge", "saved")
		bob.click("#open-compose")
		bob.sees("#compose-title", "New post")

		ana := at(t, 4)
		ana.sees("#trends a", "#causeway")
		ana.picture("trending")
		ana.fill("#query", "to:me")
		ana.click("#results .answer")
		ana.fill("#draft", "Thank you")
		ana.click("#publish")
		ana.sees("#activity .badge", "saved")
		ana.click("#results .root")
		ana.showsTree("0 Is the #causeway open?", "1 The #causeway is under water", "2 Thank you")
		ana.picture("thread")
		ana.fill("#query", "under water to:me")
		ana.counts("#results li", 1)
		ana.click("#results .reply")
		ana.sees("#results .text", "Is the #causeway open?")
		ana.counts("#results li", 1)
		ana.fill("#query", "causeways")
		ana.counts("#results li", 2)
		ana.sees("#forms", "Searched for (causeways OR causeway")
		ana.picture("loose")
		ana.click("#forms a")
		ana.sees("#summary", "Nothing matches")
		ana.sees("#suggestions a", "causeway")
		ana.picture("suggestions")
	})

	t.Run("a mention, and a thread through a reply that names only its parent", func(t *testing.T) {
		ana := network.Peers[0].Client()
		must(ana.SetProfile(t.Context(), api.ProfileDraft{Username: "lockkeeper"}))
		first := must(ana.Publish(t.Context(), api.Draft{Text: "Sluice news"}))
		must(ana.Publish(t.Context(), api.Draft{Text: "Which gate?", Labels: []string{"reply:" + first.ID}}))
		bob := at(t, 5)
		bob.fill("#query", "which gate")
		bob.click("#results .answer")
		bob.fill("#draft", "The lower one")
		bob.click("#publish")
		bob.sees("#activity .badge", "saved")
		bob.fill("#query", "sluice news")
		bob.sees("#results .text", "Sluice news")
		bob.click("#results .root")
		bob.showsTree("0 Sluice news", "1 Which gate?", "2 The lower one")
		bob.post("Ask @LockKeeper or @nobody_at_all")
		bob.sees("#activity", "Could not look up @nobody_at_all")

		keeper := at(t, 0)
		keeper.fill("#query", "to:me")
		keeper.sees("#results", "Ask @LockKeeper")
	})

	t.Run("a thread with deletes", func(t *testing.T) { readAThreadWithDeletes(t, at(t, 6), network.Peers[7].Client()) })

	t.Run("an edit", func(t *testing.T) { correctAPost(t, at(t, 3), at(t, 6), network.Peers[3].Client()) })

	t.Run("a list of mutes", func(t *testing.T) {
		publish(t, network.Peers[1], "cheap sandbags")
		publish(t, network.Peers[2], "I am the warden")
		warden := at(t, 2)
		warden.fill("#query", "cheap sandbags")
		warden.click("#results .mute")
		warden.click("#open-profile")
		warden.click("#publish-mutes")
		warden.click("#confirm")
		warden.sees("#activity .detail", "It has 1 key.")

		identities, err := network.Peers[2].Client().Identities(t.Context())
		if _, failed := network.Peers[3].Client().CreateIdentity(t.Context(), "guest", ""); err != nil || failed != nil {
			t.Fatal(err, failed)
		}
		follower := at(t, 3)
		for _, identity := range identities {
			if identity.Name == api.DefaultIdentity {
				follower.fill("#query", "from:"+identity.Key)
			}
		}
		follower.sees("#summary", "1 post")
		follower.click("#author-list a")
		follower.click("#results .follow")
		follower.sees("#activity .detail", "it hides 1 key")
		follower.picture("mute-list")
		follower.fill("#query", "cheap sandbags")
		follower.sees("#summary", "unless it is by someone whom you have muted")
		follower.click("#open-profile")
		follower.sees("#followed-mutes", "hides 1 key")
		follower.picture("followed")
		follower.choose("#identity", "guest")
		follower.counts("#followed-mutes li", 0)
		follower.press(kb.Escape)
		follower.sees("#results .text", "cheap sandbags")
	})
}

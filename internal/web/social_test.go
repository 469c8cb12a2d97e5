package web_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/httpapi"
)

func TestASocialAppOnRealPeers(t *testing.T) {
	findBrowser(t)
	network := startNetwork(t)
	at := func(t *testing.T, peer int) *tab {
		return open(t, serve(t, httpapi.Config{Peer: network.Peers[peer].Client()}).PageURL())
	}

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

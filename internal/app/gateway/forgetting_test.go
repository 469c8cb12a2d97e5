package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/world"
)

// forget has a gateway erase all that it may, as one minute's check does.
func forget(w *world.World, gateway *world.Peer) {
	ctx, stop := context.WithTimeout(w.Ctx, limitProfileEvery+time.Second)
	defer stop()
	limitProfiles(ctx, gateway.Node, 1)
}

// Two holders are cut off before the change, and the gateway then comes to their side.
func TestAGatewayThatHasForgottenAProfileShowsNoOlderOne(t *testing.T) {
	world.InWorld(t, 9, 100, func(t *testing.T, w *world.World) {
		members := w.Peers[:9]
		author, gateway := w.Phone(), w.Phone()
		old := world.Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron", Bio: "old"}))
		time.Sleep(world.Due)
		stale := w.HoldersOf(shard.Author(world.Must(posting.ParseKey(old.Key)), shard.People))[:2]
		var rest []*world.Peer
		for _, p := range members {
			if p != stale[0] && p != stale[1] {
				rest = append(rest, p)
			}
		}
		w.Part(stale, append(rest, author))
		heal := w.Part(stale, []*world.Peer{gateway})
		time.Sleep(time.Minute)
		world.Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron", Bio: "new"}))
		time.Sleep(world.Due)
		if shown := world.Must(gateway.Profile(w.Ctx, old.Key)).Results; len(shown) != 1 || shown[0].Bio != "new" {
			t.Fatalf("before the cut it shows %+v", shown)
		}
		forget(w, gateway)

		heal()
		w.Part(rest, []*world.Peer{gateway})
		w.Restart(gateway)
		for range 30 {
			time.Sleep(2 * time.Second)
			byKey := world.Must(gateway.Profile(w.Ctx, old.Key))
			byName := world.Must(gateway.People(w.Ctx, api.Request{Query: "heron"}))
			for _, answer := range []api.Answer[api.Profile]{byKey, byName} {
				if !answer.Partial || len(answer.Results) > 0 && answer.Results[0].Bio == "old" {
					t.Fatalf("it answers %+v", answer)
				}
			}
		}
	})
}

package gateway

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/lab/world"
)

// purgeAfter has an app purge through a gateway on a thin link, after some earlier purges elsewhere.
func purgeAfter(w *world.World, earlier int, link simnet.Link) error {
	elsewhere, from := guest(w, newThrifty(w.Peers[0].Node), 0)
	for range earlier {
		world.Must(elsewhere.DeletePosts(from, api.Purge{All: true}))
	}
	peer := w.Phone()
	peer.Host.SetLink(link)
	time.Sleep(world.Due)
	app, from := guest(w, newThrifty(peer.Node), 0)
	world.Must(app.Publish(from, api.Draft{Text: "tide"}))
	_, err := app.DeletePosts(from, api.Purge{All: true})
	return err
}

func thin(bitsPerSecond int) simnet.Link {
	return simnet.Link{
		Delay: 50 * time.Millisecond, Queue: time.Second / 3,
		UpBitsPerSecond: bitsPerSecond, DownBitsPerSecond: bitsPerSecond,
	}
}

func TestOldCutoffsDoNotStopAnAppsPurge(t *testing.T) {
	long.Test(t)
	world.InWorld(t, 7, 10000, func(t *testing.T, w *world.World) {
		if err := purgeAfter(w, 120, thin(512_000)); err != nil {
			t.Error(err)
		}
	})
}

// A gateway has 20 s to prepare a write, in which no page with all of the cutoffs arrives.
func TestOldCutoffsDoNotStopAnAppsPurgeOnAGatewayWithAThinLink(t *testing.T) {
	long.Test(t)
	world.InWorld(t, 7, 10000, func(t *testing.T, w *world.World) {
		if err := purgeAfter(w, 150, thin(64_000)); err != nil {
			t.Error(err)
		}
	})
}

package links_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func withDefaultUpload(cfg *node.Config) { cfg.UploadBitsPerSecond = defaultUpload }

func setUplink(p *Peer, bitsPerSecond int) {
	p.Host.SetLink(simnet.Link{Delay: 20 * time.Millisecond, UpBitsPerSecond: bitsPerSecond})
}

// fillHarbour saves a page of posts, and returns their word's replicas.
func fillHarbour(w *World) []*Peer {
	receipts := w.PublishMany(20, 0, func(i int) api.Draft { return api.Draft{Text: fmt.Sprint("harbour ", i)} })
	return w.ReplicasOf(receipts[0], "harbour")
}

// keepSearching draws more pages than a thin link carries.
func keepSearching(w *World, reader *Peer) (stop func()) {
	var searching sync.WaitGroup
	ctx, cancel := context.WithCancel(w.Ctx)
	searching.Go(func() {
		for async.Sleep(ctx, 50*time.Millisecond) {
			searching.Go(func() { isWhole(w, reader, "harbour") })
		}
	})
	return func() {
		cancel()
		searching.Wait()
	}
}

func TestAMemberThatCannotBeSparedStopsFloodingItsThinLink(t *testing.T) {
	Long(t)
	if err := floodsAThinLinkAfter(t, time.Minute); err != nil {
		t.Error(err)
	}
}

func TestAMemberStopsFloodingItsThinLinkWithinTenSeconds(t *testing.T) {
	Long(t)
	if err := floodsAThinLinkAfter(t, 10*time.Second); err != nil {
		t.Error(err)
	}
}

func floodsAThinLinkAfter(t *testing.T, wait time.Duration) (err error) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		w.Tune = withDefaultUpload
		w.Grow(1)
		reader, home := w.Peers[0], w.Peers[5]
		fillHarbour(w)
		setUplink(home, 64_000)
		defer keepSearching(w, reader)()
		time.Sleep(wait)
		before := home.Host.Drops().QueueFull
		time.Sleep(10 * time.Second)
		if dropped := home.Host.Drops().QueueFull - before; dropped > 100 {
			err = fmt.Errorf("its link still drops %d datagrams in 10 s", dropped)
		}
		if !home.Client().Overlay.IsMember() {
			t.Error("it has left a network of six")
		}
	})
	return err
}

// The posts and their time are those of a client on such a link.
func TestAThinMemberThatCannotLeaveSavesItsOwnPosts(t *testing.T) {
	Long(t)
	InEmptyWorld(t, withDefaultUpload, func(t *testing.T, w *World) {
		w.Grow(8)
		home := fillHarbour(w)[0]
		defer keepSearching(w, w.AddWriter(-1))()
		setUplink(home, 128_000)
		postAtOnce(w, home, 10, 40)
		time.Sleep(90 * time.Second)
		if left := len(Must(home.Pending(w.Ctx))); left > 0 {
			t.Errorf("%d of 10 posts are pending after 90 s", left)
		}
	})
}

func TestAMemberOnAThinLinkStopsStoringUntilThatWidens(t *testing.T) {
	Long(t)
	InEmptyWorld(t, withDefaultUpload, func(t *testing.T, w *World) {
		w.Grow(12)
		home := fillHarbour(w)[0]
		setUplink(home, 128_000)
		stop := keepSearching(w, w.AddWriter(-1))
		defer stop()
		postAtOnce(w, home, 3, 12)
		w.ComesToShow(time.Minute, home, api.Client, "thin_uplink")
		time.Sleep(30 * time.Second)
		if left := len(Must(home.Pending(w.Ctx))); left > 0 || !isWhole(w, home, "harbour") {
			t.Errorf("%d of its posts are pending, or its answer is flagged", left)
		}
		stop()
		setUplink(home, 5_000_000)
		w.ComesToShow(6*time.Minute, home, api.Storing)
	})
}

// Such a link passes no pair, so it is taken for the thinnest.
func TestAMemberSavesAndStoresSoonAfterHeavyLossHasEnded(t *testing.T) {
	Long(t)
	InEmptyWorld(t, withDefaultUpload, func(_ *testing.T, w *World) {
		w.Grow(11)
		home := fillHarbour(w)[0]
		home.Host.SetLink(simnet.Link{Delay: HomeLink.Delay, Loss: 0.8})
		postAtOnce(w, home, 3, 3)
		for i := 0; i < 1200 && Must(home.Status(w.Ctx)).Role != api.Client; i++ {
			time.Sleep(time.Second)
		}
		time.Sleep(80 * time.Second) // it measures once more, as a client
		home.Host.SetLink(HomeLink)
		time.Sleep(40 * time.Second)
		w.Save(home, api.Draft{Text: "the ferry leaves our harbour every morning before seven"})
		w.ComesToShow(20*time.Second, home, api.Storing)
	})
}

func TestThinReplicasOfOneWordLeaveWithoutItsPosts(t *testing.T) {
	Long(t)
	InEmptyWorld(t, withDefaultUpload, func(t *testing.T, w *World) {
		w.Grow(16)
		thin := fillHarbour(w)[:4]
		for _, p := range thin {
			setUplink(p, 128_000)
			go postAtOnce(w, p, 3, 12)
		}
		for _, p := range thin {
			w.ComesToShow(10*time.Minute, p, api.Client, "thin_uplink")
		}
		time.Sleep(time.Minute)
		answer := Must(thin[0].Search(w.Ctx, api.Request{Query: "harbour"}))
		if answer.Partial || len(answer.Results) != 20 {
			t.Errorf("%d of 20 posts are found, partial %t", len(answer.Results), answer.Partial)
		}
	})
}

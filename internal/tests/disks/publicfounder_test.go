package disks_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// callFromOneSubnet has peers of other networks call the founder without a pause, until stop is called.
func callFromOneSubnet(w *World, callers byte) (stop func()) {
	founder, _ := w.Peers[0].Client().Overlay.Self()
	tune := w.Tune
	w.Tune = func(cfg *node.Config) { cfg.Join = nil }
	defer func() { w.Tune = tune }()
	var calls async.Group
	calling := calls.Open()
	var strangers []*Peer
	for i := range callers {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 20, 200, 1 + i/2}), 7000+uint16(i))
		stranger := &Peer{Host: Must(w.Net.AddAt(addr, HomeLink)), Disk: simdisk.NewDisk()}
		w.Start(stranger)
		strangers = append(strangers, stranger)
		calls.Go(func() {
			for calling.Err() == nil {
				ctx, cancel := context.WithTimeout(calling, 50*time.Millisecond)
				_, _ = overlay.PingMethod.Call(ctx, stranger.Client().Endpoint, founder.Peer, overlay.Empty{})
				<-ctx.Done()
				cancel()
			}
		})
	}
	return func() {
		calls.Close()
		for _, stranger := range strangers {
			w.Kill(stranger)
		}
	}
}

func growInSubnets(w *World, from, to byte) {
	for subnet := from; subnet < to; subnet++ {
		startInSubnet(w, subnet, simdisk.NewDisk())
	}
	w.Settle()
}

func TestAStrangerInOneSubnetDoesNotFlagANewPublicNetwork(t *testing.T) {
	InEmptyWorld(t, nil, func(_ *testing.T, w *World) {
		growInSubnets(w, 0, 1)
		stop := callFromOneSubnet(w, 4)
		time.Sleep(90 * time.Second)
		stop()
		growInSubnets(w, 1, 5)
		post := w.Save(w.Peers[0], api.Draft{Text: "fete"})
		time.Sleep(time.Minute)
		w.Expect("fete", post)
	})
}

// The fewest members that can have saved a post, beside callers that could take every one of the founder's hellos.
func TestAPublicFoundersSecondNetworkIsFlaggedBesideASubnetThatKeepsCalling(t *testing.T) {
	for _, callers := range []byte{0, 4} {
		t.Run("", func(t *testing.T) {
			InEmptyWorld(t, nil, func(t *testing.T, w *World) {
				growInSubnets(w, 0, 3)
				founder := w.Peers[0]
				w.Save(w.Peers[1], api.Draft{Text: "fete"})
				w.Kill(founder)
				founder.Disk = simdisk.NewDisk()
				w.Start(founder)
				defer callFromOneSubnet(w, callers)()
				startInSubnet(w, 3, simdisk.NewDisk())
				startInSubnet(w, 4, simdisk.NewDisk())
				time.Sleep(2 * Due)
				if answer := Must(founder.Search(w.Ctx, api.Request{Query: "fete"})); !answer.Partial || !answer.Lost {
					t.Errorf("the second network answers %+v", answer)
				}
			})
		})
	}
}

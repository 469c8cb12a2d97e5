package transport

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/net/upload"
)

// startPartners returns eight peers, of which the first answer pairs with the given lies.
func startPartners(n *testNetwork, cfg Config, lies ...pairReply) (partners []peerid.Peer) {
	for i := range 8 {
		p := n.start(1+i, cfg)
		if partners = append(partners, p.peer); i < len(lies) {
			pairMethod.Handle(p.Endpoint, func(context.Context, peerid.Peer, []byte) (pairReply, error) { return lies[i], nil })
		}
	}
	return partners
}

func (p *testPeer) settledReading(partners []peerid.Peer) upload.Reading {
	for range 10 {
		if r := p.GaugeLink(p.t.Context(), partners); r.Settled {
			return r
		}
	}
	p.t.Fatal("ten rounds have not settled the budget")
	return upload.Reading{}
}

func TestAnswersStopFloodingAThinLinkUntilItWidens(t *testing.T) {
	long.Test(t)
	for _, link := range []uint64{128_000, 500_000} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			var wg sync.WaitGroup
			defer wg.Wait()
			server, partners, unread := n.start(0, Config{}), startPartners(n, Config{}), &outcomes{}
			for i := range 10 {
				unread.offer(&wg, n.start(10+i, unlimited), server, page, 1000, 100*time.Millisecond, 100*time.Second)
			}
			unread.offer(&wg, server, n.start(9, Config{}), ping, 30, 70*time.Millisecond, 15*time.Second)
			if time.Sleep(5 * time.Second); server.DoubtsLink() {
				t.Error("a wide link is doubted")
			}
			server.socket.setLink(testRTT/4, int(link))
			if time.Sleep(10 * time.Second); !server.DoubtsLink() {
				t.Errorf("a flooded link of %d bit/s is not doubted", link)
			}
			server.settledReading(partners)
			if peak := peakUpload(server, 15*time.Second); peak > link || peak < link/2 {
				t.Errorf("%d bit/s are sent on a link of %d", peak, link)
			}
			server.socket.setLink(testRTT/4, 5_000_000)
			server.settledReading(partners)
			if peak := peakUpload(server, 11*time.Second); peak < DefaultUploadBitsPerSecond*9/10 {
				t.Errorf("only %d bit/s are sent on a wide link", peak)
			}
		})
	}
}

func TestTwoHonestPartnersProveALink(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		slow, lost := pairReply{GapMicros: math.MaxUint32, Budget: math.MaxUint32}, pairReply{}
		partners := startPartners(n, Config{}, slow, slow, slow, lost, lost, lost)
		if r := n.start(0, Config{}).GaugeLink(t.Context(), partners); r.Lowered {
			t.Errorf("six liars brought about %+v", r)
		}
	})
}

func TestOneLiarDoesNotHideAThinLink(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		p := n.start(0, Config{})
		p.socket.setLink(testRTT/4, 125_000)
		r := p.settledReading(startPartners(n, Config{}, pairReply{GapMicros: 1}))
		if math.Abs(r.OfUsual-0.125) > 0.01 {
			t.Errorf("an eighth of the usual link reads as %+v", r)
		}
	})
}

func TestAThinLinkIsUsualAmongItsLikeOrIfItsOwnerSetIt(t *testing.T) {
	thin := Config{UploadBitsPerSecond: 128_000}
	for _, c := range []struct{ own, partners Config }{{own: thin}, {partners: thin}} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			p := n.start(0, c.own)
			p.socket.setLink(testRTT/4, thin.UploadBitsPerSecond)
			if r := p.settledReading(startPartners(n, c.partners)); r.OfUsual < 0.75 {
				t.Errorf("it reads as %+v", r)
			}
		})
	}
}

func TestNeitherALossyLinkNorACutIsTakenForAThinOne(t *testing.T) {
	for _, loss := range []float64{0.2, 1} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			p, partners := n.start(0, Config{}), startPartners(n, Config{})
			n.set(faults{loss: loss, jitter: 5 * time.Millisecond})
			if r := p.GaugeLink(t.Context(), partners); r.Lowered {
				t.Errorf("a loss of %v reads as %+v", loss, r)
			}
		})
	}
}

func TestOneHonestPartnerAmongFewProvesALink(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		partners := startPartners(n, Config{}, pairReply{}, pairReply{})[:3]
		if r := n.start(0, Config{}).GaugeLink(t.Context(), partners); r.Lowered {
			t.Errorf("two liars brought about %+v", r)
		}
	})
}

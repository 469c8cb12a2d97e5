package transport

import (
	"context"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/upload"
)

// runShort spends so much on other work that p marks its answers for a moment, though it refuses none.
func (p *testPeer) runShort() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.outflow.Affords(p.now(), upload.Crowds, 11_000) {
		p.outflow.Answer(p.now(), upload.Work{Share: upload.Relaying, Bytes: 500})
	}
}

func TestAPeerThatIsShortOfUploadSendsNoParity(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		reader, holder := n.start(1, unlimited), n.start(2, Config{})
		piecesOfAPage := func() uint64 {
			before := holder.Stats().PacketsSent
			wantTrips(t, "a page", reader.ask(page, holder, order{Bytes: pageBytes}), 1)
			return holder.Stats().PacketsSent - before
		}
		usual := piecesOfAPage()
		holder.runShort()
		if short := piecesOfAPage(); short != usual-1 {
			t.Errorf("a page took %d datagrams, and usually %d", short, usual)
		}
		holder.runShort()
		n.loseNth(holder.peer.Addr, 2)
		wantTrips(t, "a page that lost a piece", reader.ask(page, holder, order{Bytes: pageBytes}), 2)
	})
}

func TestAPeerThatIsShortOfUploadSendsALetterOnlyOneWay(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		reader, between, holder := n.start(1, unlimited), n.start(2, unlimited), n.start(3, Config{})
		fetch := Method[errand, []byte]{Code: 61, Class: Search, Prompts: true}
		fetch.Handle(holder.Endpoint, func(ctx context.Context, _ peerid.Peer, e errand) ([]byte, error) {
			return make([]byte, 300), Readdress(ctx, e.For, e.Box, true)
		})
		holder.runShort()
		fetch.Tell(between.Endpoint, holder.peer, errand{reader.peer, 1})
		time.Sleep(time.Second)
		log := n.takeLog()
		_, straight := traffic(log, reader.peer.Addr)
		if _, passed := traffic(log, between.peer.Addr); straight > 0 || passed == 0 {
			t.Errorf("%d bytes went straight, and %d to the go-between", straight, passed)
		}
	})
}

package transport

import (
	"sync"
	"testing"
	"time"
)

func TestAQuickHandlerThatMustWaitHoldsUpNoOther(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		client, server := n.start(1, unlimited), n.start(2, unlimited)
		var slow sync.WaitGroup
		slow.Go(func() {
			if took := client.ask(quick, server, order{Bytes: 10, Work: 3 * time.Second}); took < 3*time.Second {
				t.Errorf("its work was cut short, after %v", took)
			}
		})
		time.Sleep(time.Second)
		wantTrips(t, "another call", client.ask(quick, server, order{Bytes: 10}), 1)
		slow.Wait()
	})
}

func TestAQuickReplyThatWaitsForTheBudgetHoldsUpNoOther(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		server, asRepair := n.start(1, Config{}), quick
		asRepair.Class = Repair
		var crowd sync.WaitGroup
		for i := range 20 {
			client := n.start(10+i, unlimited)
			crowd.Go(func() { _ = client.try(asRepair, server, order{Bytes: 20_000}, 5*time.Second) })
		}
		time.Sleep(100 * time.Millisecond)
		wantTrips(t, "a ping", n.start(2, unlimited).ask(ping, server, order{Bytes: 10}), 1)
		crowd.Wait()
	})
}

func TestASparedReplyHasNoParityAndNeedsLessPadding(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		server, spared := n.start(1, unlimited), page
		spared.Spared = true
		cost := func(host int, m Method[order, []byte]) (sent, received int) {
			client := n.start(host, unlimited)
			wantTrips(t, "a page", client.ask(m, server, order{Bytes: pageBytes - 10}), 1)
			time.Sleep(time.Second)
			return traffic(n.takeLog(), client.peer.Addr)
		}
		sent, received := cost(2, page)
		if less, fewer := cost(3, spared); less > sent-pieceBytes/amplification || fewer > received-pieceBytes || fewer > amplification*less {
			t.Errorf("%d bytes drew %d, and with parity %d drew %d", less, fewer, sent, received)
		}
	})
}

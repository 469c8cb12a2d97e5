package transport

import (
	"sync"
	"testing"
	"time"
)

// askedForMuch returns a peer that is asked for more than its budget for a while, and meanwhile calls a neighbour.
func askedForMuch(n *testNetwork, wg *sync.WaitGroup, span time.Duration) *testPeer {
	server, unread := n.start(0, Config{}), &outcomes{}
	for i := range 10 {
		unread.offer(wg, n.start(10+i, unlimited), server, page, 1000, 100*time.Millisecond, span)
	}
	unread.offer(wg, server, n.start(1, Config{}), ping, 30, 70*time.Millisecond, span)
	return server
}

func TestAnswersStopFloodingAThinLinkUntilItWidens(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const thin = 128_000
		var wg sync.WaitGroup
		defer wg.Wait()
		server := askedForMuch(n, &wg, 110*time.Second)
		server.socket.setLink(testRTT/4, thin)
		time.Sleep(40 * time.Second)
		peak := peakUpload(server, 20*time.Second)
		if t.Log(peak, "bit/s"); peak > 2*thin || peak < thin/2 {
			t.Error("that is far from what the link carries")
		}
		server.socket.setLink(testRTT/4, 5_000_000)
		if peak := peakUpload(server, 50*time.Second); peak < DefaultUploadBitsPerSecond*9/10 {
			t.Errorf("only %d bit/s on a wide link", peak)
		}
	})
}

func TestNeitherALossyLinkNorACutIsTakenForAThinOne(t *testing.T) {
	for name, c := range map[string]struct{ during, after faults }{
		"loss": {faults{loss: 0.2}, faults{loss: 0.2}},
		"cut":  {faults{loss: 1}, faults{}},
	} {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *testNetwork) {
				var wg sync.WaitGroup
				defer wg.Wait()
				server := askedForMuch(n, &wg, 32*time.Second)
				time.Sleep(5 * time.Second)
				n.set(c.during)
				time.Sleep(15 * time.Second)
				n.set(c.after)
				if peak := peakUpload(server, 12*time.Second); peak < DefaultUploadBitsPerSecond*9/10 {
					t.Errorf("only %d bit/s", peak)
				}
			})
		})
	}
}

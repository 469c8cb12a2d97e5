package transport

import (
	"bytes"
	"context"
	"testing"
	"time"
)

func (n *testNetwork) dropOver(mtu int) {
	n.set(faults{jitter: time.Millisecond, lose: func(d datagram) bool { return wireBytes(len(d.data), d.to) > mtu }})
}

func TestMessagesCrossAPathThatDropsLargePackets(t *testing.T) {
	for name, c := range map[string]struct {
		method Method[order, []byte]
		order  order
		limit  time.Duration
	}{
		"a reply of one piece":   {write, order{Bytes: pieceBytes - 3}, 2 * time.Second},
		"a page":                 {page, order{Bytes: 4*pieceBytes - 3}, 1500 * time.Millisecond},
		"the longest reply":      {bulk, order{Bytes: MaxMessageBytes - 3}, 4 * time.Second},
		"a request of one piece": {write, order{Cargo: make([]byte, pieceBytes-10)}, time.Second},
		"the longest request":    {write, order{Cargo: make([]byte, MaxMessageBytes-10)}, 2 * time.Second},
	} {
		for mtu, secret := range map[int]Secret{1124: nil, 680: ours} {
			inNetwork(t, func(t *testing.T, n *testNetwork) {
				config := unlimited
				config.Secret = secret
				a, b := n.start(1, config), n.start(2, config)
				n.dropOver(mtu)
				ctx, cancel := context.WithTimeout(t.Context(), c.limit)
				defer cancel()
				began := time.Now()
				reply, err := c.method.Call(ctx, a.Endpoint, b.peer, c.order)
				if t.Logf("%s under %d bytes: %v", name, mtu, time.Since(began)); err != nil {
					t.Error(err)
				} else if !bytes.Equal(reply, c.order.fill()) {
					t.Error("the reply is wrong")
				}
				log := n.takeLog()
				for _, p := range []*testPeer{a, b} {
					if sent, _ := traffic(log, p.peer.Addr); uint64(sent) != p.Stats().BytesSent[c.method.Class] {
						t.Errorf("%d bytes were sent, and %v counted", sent, p.Stats().BytesSent)
					}
				}
			})
		}
	}
}

func TestHalvesJoinInEitherOrderAmongStrays(t *testing.T) {
	whole := order{Bytes: maxDatagram - 1}.fill()
	halves := halve(whole)
	for first := range halves {
		var waiting loneHalves
		for i := range 2 * maxLoneHalves {
			waiting.join(halves[1-first], testAddr(i+2))
		}
		withStray := waiting.join(halves[first], testAddr(1))
		if withStray != nil || waiting.join(halves[first], testAddr(1)) != nil {
			t.Error("a half was joined to another sender's, or to its own copy")
		}
		if len(waiting) > maxLoneHalves || !bytes.Equal(waiting.join(halves[1-first], testAddr(1)), whole) {
			t.Errorf("the halves were not joined among %d", len(waiting))
		}
	}
}

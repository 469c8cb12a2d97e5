package wire_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// startPeers runs the members in memory until the test ends. The first one's replies pass through intercept.
func startPeers(t *testing.T, intercept transport.Interceptor) []*node.Node {
	return startPeersOn(t, simnet.New(1), intercept)
}

func startPeersOn(t *testing.T, links *simnet.Network, intercept transport.Interceptor) (peers []*node.Node) {
	var enrolled []overlay.Enrolled
	for n := range members {
		enrolled = append(enrolled, overlay.Enrolled{Key: keyOf(n), Addr: peerOf(n).Addr})
	}
	roster := must(overlay.NewRoster(rules, enrolled))
	for n, m := range enrolled {
		st, source := simdisk.NewDisk().Open(), rand.NewChaCha8([32]byte{byte(n)})
		if err := node.Prepare(st, node.Prepared{Rules: rules, Key: m.Key, Addr: m.Addr, Roster: roster, Member: true, Rand: rand.New(source)}); err != nil {
			t.Fatal(err)
		}
		host := must(links.AddAt(m.Addr, simnet.Link{Delay: time.Duration(1+n) * time.Millisecond}))
		peer := must(node.Start(t.Context(), node.Config{Store: st, Conn: host.Listen(), Rand: source, Intercept: intercept}))
		t.Cleanup(func() { peer.Close() })
		peers, intercept = append(peers, peer), nil
	}
	for _, peer := range peers {
		for must(peer.Status(t.Context())).Role != api.Storing {
			if time.Sleep(100 * time.Millisecond); time.Since(epoch) > time.Minute {
				t.Fatal("the peers did not come to serve")
			}
		}
	}
	return peers
}

// expectService demands that a post is saved, and then found by another peer.
func expectService(t *testing.T, writer, reader *node.Node) {
	receipt := must(writer.Publish(t.Context(), api.Draft{Text: "The storm has passed"}))
	for waited := 0; receipt.State == api.Pending && waited < 30; waited++ {
		time.Sleep(time.Second)
		receipt = must(writer.Receipt(t.Context(), receipt.ID))
	}
	time.Sleep(10 * time.Second)
	answer := must(reader.Search(t.Context(), api.Request{Query: "storm"}))
	if receipt.State != api.Saved || !slices.ContainsFunc(answer.Results, func(p api.Post) bool { return p.ID == receipt.ID }) {
		t.Fatalf("the post is %s, and the answer is %+v", receipt.State, answer)
	}
}

func call(t *testing.T, from *node.Node, code uint8, request []byte) (cbor.RawMessage, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	return transport.Method[cbor.RawMessage, cbor.RawMessage]{Code: code}.Call(ctx, from.Client().Endpoint, peerOf(1), request)
}

// The fuzzers start from these messages, and would get nowhere if they were turned away at the door.
func TestTheSampleRequestsAreServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := startPeers(t, nil)[0]
		for _, e := range exchanges() {
			// The move rests on a hand-over that no replica has made.
			encoded, err := call(t, sender, e.code, must(cbor.Marshal(e.request)))
			if (err != nil) != (e.code == wire.MoveMethod.Code) {
				t.Errorf("%s: %v", e.name, err)
			}
			var written wire.Reply[wire.Written]
			if e.code == wire.WriteMethod.Code && (cbor.Unmarshal(encoded, &written) != nil || written.Body.Outcome != wire.Stored) {
				t.Errorf("the write came to %+v", written)
			}
		}
	})
}

// asNote is no method's code.
const asNote uint8 = 0

// FuzzRequests sends one request of any method to a running replica, or as the note of a lookup.
func FuzzRequests(f *testing.F) {
	long.Test(f)
	for _, e := range slices.Concat(exchanges(), madeUpExchanges(f)) {
		f.Add(e.code, must(cbor.Marshal(e.request)))
	}
	f.Add(asNote, wire.EncodeNote(errand))
	f.Fuzz(func(t *testing.T, code uint8, request []byte) {
		isNote := code == asNote
		if !isNote && !slices.Contains(opcode.All(), code) || cbor.Wellformed(request) != nil {
			t.Skip()
		}
		synctest.Test(t, func(t *testing.T) {
			peers := startPeers(t, nil)
			if isNote {
				<-peers[1].Client().Overlay.Route(t.Context(), ring.Position(len(request)), overlay.RouteOptions{Note: request})
			} else if _, err := call(t, peers[0], code, request); err != nil {
				t.Log(err)
			}
			expectService(t, peers[2], peers[1])
		})
	})
}

// FuzzReplies decodes a reply of any method, and makes one member give it to every request of that method.
func FuzzReplies(f *testing.F) {
	long.Test(f)
	replies := map[uint8]any{}
	for _, e := range slices.Concat(exchanges(), madeUpExchanges(f)) {
		replies[e.code] = e.reply
		f.Add(e.code, must(cbor.Marshal(e.reply)))
	}
	f.Fuzz(func(t *testing.T, code uint8, reply []byte) {
		if replies[code] == nil || decodeAs(replies[code], reply) != nil {
			t.Skip()
		}
		synctest.Test(t, func(t *testing.T) {
			var lying atomic.Bool
			peers := startPeers(t, func(_ context.Context, asked uint8, _ peerid.Peer, _ any, next func() (any, error)) (any, error) {
				honest, err := next()
				if polled, ok := honest.(wire.Polled); ok && lying.Load() {
					// Give the others cause to fetch and to compare.
					polled.Changes, polled.Changed = append(polled.Changes, 1), []wire.Span{{Lo: 1 << 62, Hi: 1<<62 + 1}}
					honest = polled
				}
				if asked == code && lying.Load() {
					return cbor.RawMessage(reply), nil
				}
				return honest, err
			})
			lying.Store(true)
			expectService(t, peers[2], peers[1])
		})
	})
}

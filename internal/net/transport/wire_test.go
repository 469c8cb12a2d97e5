package transport

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"reflect"
	"runtime"
	"testing"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

func TestPiecesReassembleInAnyOrderWithOneLost(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 5))
	sizes := []int{pieceBytes + 1, 2 * pieceBytes, 2*pieceBytes + 1, MaxMessageBytes}
	for range 200 {
		sizes = append(sizes, pieceBytes+1+random.IntN(MaxMessageBytes-pieceBytes))
	}
	for _, size := range sizes {
		message := order{Bytes: size}.fill()
		var a assembly
		for _, index := range random.Perm(pieceCount(size) + 1)[1:] {
			sent := frame{typ: frameReply, size: size, index: index, data: piece(message, index)}
			f, ok := parseFrame(sent.append(nil))
			if !ok || len(f.data) > pieceBytes || a.complete() || !a.add(&f) || a.add(&f) {
				t.Fatalf("piece %d of a message of %d bytes", index, size)
			}
		}
		if !a.complete() || !bytes.Equal(a.message, message) {
			t.Fatalf("a message of %d bytes came out wrong", size)
		}
	}
}

func TestPeerEncoding(t *testing.T) {
	for addr, want := range map[string]int{"192.0.2.1:80": 38, "[::ffff:192.0.2.1]:80": 38, "[2001:db8::1]:80": 50} {
		peer := peerid.Peer{ID: peerid.ID{7}, Addr: netip.MustParseAddrPort(addr)}
		encoded := must(peer.MarshalBinary())
		var got peerid.Peer
		if err := got.UnmarshalBinary(encoded); err != nil || len(encoded) != want || got != (peerid.Peer{ID: peer.ID, Addr: unmap(peer.Addr)}) {
			t.Errorf("%s: %d bytes, %v, %v", addr, len(encoded), got, err)
		}
	}
}

func FuzzPeer(f *testing.F) {
	f.Add(must(peerid.Peer{Addr: testAddr(1)}.MarshalBinary()))
	f.Fuzz(func(t *testing.T, b []byte) {
		var p peerid.Peer
		if p.UnmarshalBinary(b) == nil && !bytes.Equal(must(p.MarshalBinary()), b) {
			t.Errorf("%v has two encodings", p)
		}
	})
}

func sampleFrames() [][]byte {
	request := must(encode(order{Bytes: 3000}))
	var encoded [][]byte
	for _, f := range []frame{
		{typ: frameRequest, flags: flagLast | flagWantToken, code: page.Code, window: 4, size: len(request), data: request, padding: 9},
		{typ: frameRequest, flags: flagAgain | flagLast, code: bulk.Code, class: Repair, window: 1, size: 1200, index: 1, data: make([]byte, 600)},
		{typ: frameReply, flags: flagToken | flagTimely, size: 1200, index: 2, data: make([]byte, 600)},
		{typ: frameReply, size: 1, data: []byte{0x40}},
		{typ: framePull, flags: flagToken, pieces: 6},
		{typ: frameStatus, flags: flagLast, pieces: 1},
		{typ: frameBusy},
	} {
		encoded = append(encoded, f.append(nil))
	}
	return encoded
}

func FuzzFrame(f *testing.F) {
	for _, b := range sampleFrames() {
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		parsed, ok := parseFrame(b)
		if !ok {
			return
		}
		encoded := parsed.append(nil)
		if again, ok := parseFrame(encoded); !ok || !reflect.DeepEqual(again, parsed) || parsed.encodedBytes() != len(encoded) {
			t.Errorf("%+v came back as %+v", parsed, again)
		}
	})
}

// muteConn hears nothing and discards what it is given.
type muteConn chan struct{}

func (c muteConn) ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error) {
	<-c
	return 0, netip.AddrPort{}, net.ErrClosed
}
func (muteConn) WriteToUDPAddrPort(b []byte, _ netip.AddrPort) (int, error) { return len(b), nil }
func (muteConn) LocalAddr() net.Addr                                        { return nil }
func (c muteConn) Close() error {
	close(c)
	return nil
}

// FuzzEndpoint gives an endpoint a raw datagram, and then frames sealed by a real peer, both
// as that peer's requests and as its answers to a call in progress.
func FuzzEndpoint(f *testing.F) {
	frames := sampleFrames()
	for i, b := range frames {
		f.Add(append(appendPrefix(nil, packetKind(i), 1), make([]byte, helloBytes)...), b, frames[(i+4)%len(frames)])
	}
	self, other := newKeyring(testKey(1), [16]byte{}, nil), newKeyring(testKey(2), [16]byte{}, nil)
	theirs, from := must(other.newSession(self.self)), testAddr(2)
	secret := must(other.sharedSecret(self.self))
	seal := func(kind packetKind, call uint64, plain []byte) []byte {
		header := append(appendPrefix(nil, kind, call), other.self[:kind.senderBytes()]...)
		header = append(header, make([]byte, nonceBytes)...)
		return theirs.out.key.Seal(bytes.Clone(header), header[len(header)-nonceBytes:], plain, header)
	}

	f.Fuzz(func(t *testing.T, raw, first, second []byte) {
		e := startOn(t, make(muteConn), 1, Config{Agree: func(peerid.ID, peerid.ID, func() ([]byte, error)) ([]byte, error) { return secret, nil }})
		for _, m := range []Method[order, []byte]{ping, page, bulk, write} {
			m.Handle(e, func(_ context.Context, _ peerid.Peer, o order) ([]byte, error) {
				return make([]byte, uint16(o.Bytes)), nil
			})
		}
		if p, ok := parsePacket(raw); ok {
			(&greeter{addrs: []netip.AddrPort{from}, firstCall: p.call}).offer(p)
		}
		e.receive(bytes.Clone(raw), netip.Addr{}, from)
		for _, plain := range [][]byte{first, second, first} {
			e.receive(seal(kindKeyed, 1, plain), netip.Addr{}, from)
			runtime.Gosched()
		}
		stats := e.Stats()
		if sent := stats.BytesSent; sent[Search]+sent[Publish]+sent[Repair]+sent[Membership] > amplification*stats.BytesReceived {
			t.Errorf("an unproven address was sent too much: %+v", stats)
		}

		c := &call{outgoing: outgoing{request: make([]byte, 3000), replyBytes: 9000}, to: from, peer: must(e.keys.newSession(other.self))}
		e.send(must(e.begin(c)))
		defer e.end(c)
		for _, plain := range [][]byte{first, second, first} {
			e.receive(seal(kindAnswer, c.id, plain), netip.Addr{}, from)
			e.mu.Lock()
			next := e.nextBurst(c)
			e.mu.Unlock()
			e.send(next)
		}
	})
}

package wire_test

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// deaf counts what arrives and passes none of it on, as at an address that a stranger has only claimed.
type deaf struct {
	transport.PacketConn
	received atomic.Int64
}

func (d *deaf) ReadFromUDPAddrPort(buf []byte) (int, netip.AddrPort, error) {
	for {
		n, from, err := d.PacketConn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return 0, from, err
		}
		d.received.Add(int64(n + simnet.HeaderBytes))
	}
}

func TestNoRequestDrawsOverThreeTimesItsBytesToAnUnprovenAddress(t *testing.T) {
	long.Test(t)
	requests := slices.Concat(exchanges(), madeUpExchanges(t))
	for _, code := range opcode.All() {
		requests = append(requests, exchange{name: "an empty " + opcode.Name(code), code: code})
	}
	synctest.Test(t, func(t *testing.T) {
		links := simnet.New(1)
		startPeersOn(t, links, nil)
		sent, conns := make([]int64, len(requests)), make([]*deaf, len(requests))
		for i, e := range requests {
			stranger := members + i
			host := must(links.AddAt(peerOf(stranger).Addr, simnet.Link{}))
			conns[i] = &deaf{PacketConn: host.Listen()}
			endpoint := must(transport.New(transport.Config{Conn: conns[i], Key: keyOf(stranger), Network: rules.ID()}))
			t.Cleanup(func() { endpoint.Close() })
			beforeAResend, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			method := transport.Method[cbor.RawMessage, cbor.RawMessage]{Code: e.code}
			_, _ = method.Call(beforeAResend, endpoint, peerOf(1), naming(peerOf(stranger), e.request))
			cancel()
			sent[i] = host.Sent()
			time.Sleep(time.Second)
		}
		time.Sleep(5 * time.Minute)
		answered := 0
		for i, e := range requests {
			got := conns[i].received.Load()
			if answered += int(min(got, 1)); got > 3*sent[i] {
				t.Errorf("%s: %d bytes drew %d", e.name, sent[i], got)
			}
		}
		if answered < len(requests)*9/10 {
			t.Errorf("only %d of %d requests were answered", answered, len(requests))
		}
	})
}

// naming encodes a request with the stranger in the place of the peer that made-up requests name.
func naming(stranger peerid.Peer, request any) []byte {
	named := peerOf(2)
	encoded := bytes.ReplaceAll(must(cbor.Marshal(request)), named.ID[:], stranger.ID[:])
	return bytes.ReplaceAll(encoded, named.Addr.Addr().AsSlice(), stranger.Addr.Addr().AsSlice())
}

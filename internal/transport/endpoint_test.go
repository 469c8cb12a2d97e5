package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"net"
	"testing"
	"time"
)

func TestLoopback(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	listen := func() *net.UDPConn {
		c, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	_, k1, _ := ed25519.GenerateKey(nil)
	_, k2, _ := ed25519.GenerateKey(nil)
	c1, c2 := listen(), listen()
	s, _ := New(Config{Conn: c1, Key: k1, UploadBitsPerSecond: -1})
	defer s.Close()
	w, err := Hello(ctx, c2, c1.LocalAddr().(*net.UDPAddr).AddrPort())
	if err != nil {
		t.Fatal(err)
	}
	c, _ := New(Config{Conn: c2, Key: k2})
	defer c.Close()
	m := Method[[]byte, []byte]{Code: 1}
	m.Handle(s, func(_ context.Context, _ Peer, b []byte) ([]byte, error) { return b, nil })
	for i, n := range []int{0, 10, 1144, 1145, 5000, 65000, 30000, 20} {
		m.Class = Class(i % 4)
		req := bytes.Repeat([]byte{byte(n)}, n)
		if rep, err := m.Call(ctx, c, w.Peer, req); err != nil || !bytes.Equal(rep, req) {
			t.Fatal(n, err)
		}
	}
}

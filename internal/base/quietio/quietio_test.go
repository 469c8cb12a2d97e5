package quietio

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestDatagramsCrossWithAPlainSocket(t *testing.T) {
	for _, c := range []struct{ name, listen, other string }{
		{"IPv4", "127.0.0.1", "127.0.0.1"},
		{"IPv6", "::1", "::1"},
		{"both", "::", "127.0.0.1"},
	} {
		t.Run(c.name, func(t *testing.T) {
			socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(c.listen)})
			if err != nil {
				t.Skip(err)
			}
			quiet, plain := UDP(socket), must(net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(c.other)}))
			defer plain.Close()
			addr := func(conn PacketConn) netip.AddrPort {
				return netip.AddrPortFrom(netip.MustParseAddr(c.other), conn.LocalAddr().(*net.UDPAddr).AddrPort().Port())
			}
			buf := make([]byte, 8)
			for _, pair := range [][2]PacketConn{{quiet, plain}, {plain, quiet}} {
				for sent, want := range map[string]string{"": "", "hello": "hello", "too long to fit": "too long"} {
					must(pair[0].WriteToUDPAddrPort([]byte(sent), addr(pair[1])))
					n, from, err := pair[1].ReadFromUDPAddrPort(buf)
					if from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port()); string(buf[:n]) != want || from != addr(pair[0]) {
						t.Fatalf("sent %q, got %q from %v: %v", sent, buf[:n], from, err)
					}
				}
			}
			if _, err := quiet.WriteToUDPAddrPort(make([]byte, 1<<17), addr(plain)); err == nil {
				t.Fatal("sent an oversized datagram")
			}
			go quiet.Close()
			if _, _, err := quiet.ReadFromUDPAddrPort(buf); !errors.Is(err, net.ErrClosed) {
				t.Fatalf("reading a closed socket: %v", err)
			}
		})
	}
}

func TestStreamKeepsDeadlinesLongWritesAndItsEnd(t *testing.T) {
	l := Listener(must(net.Listen("tcp", "127.0.0.1:0")))
	defer l.Close()
	plain, quiet := must(net.Dial("tcp", l.Addr().String())), must(l.Accept())
	defer quiet.Close()

	_ = quiet.SetReadDeadline(time.Now())
	if _, err := quiet.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || !os.IsTimeout(err) {
		t.Fatalf("reading after the deadline: %v", err)
	}
	_ = quiet.SetReadDeadline(time.Time{})

	sent := make([]byte, 16<<20) // more than the buffers hold
	rand.Read(sent)
	go func() {
		defer plain.Close()
		must(io.CopyN(plain, struct{ io.Reader }{plain}, int64(len(sent))))
	}()
	go func() { must(quiet.Write(sent)) }()
	if !bytes.Equal(must(io.ReadAll(quiet)), sent) {
		t.Fatal("the echo differs")
	}
}

func TestReadCachedIsReadAt(t *testing.T) {
	f := must(os.Create(filepath.Join(t.TempDir(), "file")))
	defer f.Close()
	must(f.WriteString("0123456789"))
	buf := make([]byte, 4)
	if n, err := ReadCached(f, buf, 3); err != nil || string(buf[:n]) != "3456" {
		t.Fatalf("got %q, %v", buf[:n], err)
	}
	if n, err := ReadCached(f, buf, 8); !errors.Is(err, io.EOF) || string(buf[:n]) != "89" {
		t.Fatalf("got %q, %v", buf[:n], err)
	}
}

// strict fails the read of a datagram that does not fit, as Windows does.
type strict struct {
	PacketConn
	datagram []byte
}

func (c strict) ReadFromUDPAddrPort(buf []byte) (int, netip.AddrPort, error) {
	if len(buf) < len(c.datagram) {
		return copy(buf, c.datagram), netip.AddrPort{}, errors.New("the message was larger than the buffer")
	}
	return copy(buf, c.datagram), netip.AddrPort{}, nil
}

func TestTheLargestDatagramIsCutShortWithoutAnError(t *testing.T) {
	conn, buf := &truncating{PacketConn: strict{datagram: bytes.Repeat([]byte("x"), 65527)}}, make([]byte, 4)
	if n, _, err := conn.ReadFromUDPAddrPort(buf); err != nil || string(buf[:n]) != "xxxx" {
		t.Fatalf("got %q, %v", buf[:n], err)
	}
}

// Command quic compares Murmur's sealed datagrams with quic-go on loopback sockets: a
// 100-byte request and a 4,096-byte reply, on first contact and warm.
//
// Every client calls every server twice. One pass adds delay and loss and measures waits and
// bytes. Another has neither, makes one call at a time, and measures the CPU of both sides.
package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"math/big"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/murmur-search/murmur/internal/transport"
	"github.com/quic-go/quic-go"
)

const (
	peers        = 45 // clients, and as many servers
	requestBytes = 100
	replyBytes   = 4096
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// path is what every datagram crosses.
type path struct {
	delay          time.Duration
	loss           float64
	bytes, packets atomic.Int64
}

// socket hides the UDPConn's other methods, so that neither protocol can bypass the path.
type socket struct {
	net.PacketConn
	udp  *net.UDPConn
	path *path

	mu      sync.Mutex
	delayed []delayedDatagram
}

type delayedDatagram struct {
	data []byte
	to   netip.AddrPort
}

// queue delays a datagram. Each timer sends the oldest, because timers may run out of order.
func (s *socket) queue(data []byte, to netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delayed = append(s.delayed, delayedDatagram{data, to})
	time.AfterFunc(s.path.delay, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.udp.WriteToUDPAddrPort(s.delayed[0].data, s.delayed[0].to)
		s.delayed = s.delayed[1:]
	})
}

func (p *path) listen() *socket {
	udp := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	return &socket{PacketConn: udp, udp: udp, path: p}
}

func (s *socket) addr() netip.AddrPort { return netip.MustParseAddrPort(s.LocalAddr().String()) }

func (s *socket) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	return s.udp.ReadFromUDPAddrPort(b)
}

func (s *socket) WriteTo(b []byte, to net.Addr) (int, error) {
	return s.WriteToUDPAddrPort(b, to.(*net.UDPAddr).AddrPort())
}

func (s *socket) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	s.path.bytes.Add(int64(len(b) + 28))
	s.path.packets.Add(1)
	if s.path.delay == 0 {
		return s.udp.WriteToUDPAddrPort(b, to)
	}
	if mathrand.Float64() >= s.path.loss {
		s.queue(bytes.Clone(b), to)
	}
	return len(b), nil
}

// protocol starts the peers. call makes one request; stop closes everything.
type protocol func(*path) (call func(client, server int) error, stop func())

func newKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

func sealed(p *path) (func(client, server int) error, func()) {
	page := transport.Method[[]byte, []byte]{Code: 1, Class: transport.Search, ReplyBytes: replyBytes + 3}
	var endpoints []*transport.Endpoint
	var contacts []transport.Peer
	for range 2 * peers {
		s := p.listen()
		e := must(transport.New(transport.Config{Conn: s, Key: newKey(), UploadBitsPerSecond: -1}))
		page.Handle(e, func(context.Context, transport.Peer, []byte) ([]byte, error) { return make([]byte, replyBytes), nil })
		endpoints, contacts = append(endpoints, e), append(contacts, transport.Peer{ID: e.ID(), Addr: s.addr()})
	}
	call := func(client, server int) error {
		return whole(page.Call(context.Background(), endpoints[client], contacts[peers+server], make([]byte, requestBytes)))
	}
	return call, func() {
		for _, e := range endpoints {
			e.Close()
		}
	}
}

func whole(reply []byte, err error) error {
	if err == nil && len(reply) != replyBytes {
		return errors.New("short reply")
	}
	return err
}

// tlsConfig proves both sides' Ed25519 keys, as the sealed datagrams do, without a chain to check.
func tlsConfig() *tls.Config {
	key := newKey()
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		ClientAuth:   tls.RequireAnyClientCert, InsecureSkipVerify: true, NextProtos: []string{"murmur"},
		CurvePreferences: []tls.CurveID{tls.X25519}, SessionTicketsDisabled: true,
	}
}

func overQUIC(p *path) (func(client, server int) error, func()) {
	ctx := context.Background()
	config := &quic.Config{InitialPacketSize: 1232, DisablePathMTUDiscovery: true, MaxIdleTimeout: 5 * time.Minute}
	var transports []*quic.Transport
	var configs []*tls.Config
	for i := range 2 * peers {
		transports, configs = append(transports, &quic.Transport{Conn: p.listen()}), append(configs, tlsConfig())
		if i >= peers {
			go serveQUIC(ctx, must(transports[i].Listen(configs[i], config)))
		}
	}
	var conns [peers][peers]*quic.Conn
	call := func(client, server int) (err error) {
		conn := &conns[client][server]
		if *conn == nil {
			if *conn, err = transports[client].Dial(ctx, transports[peers+server].Conn.LocalAddr(), configs[client], config); err != nil {
				return err
			}
		}
		stream, err := (*conn).OpenStream()
		if err != nil {
			return err
		}
		stream.Write(make([]byte, requestBytes))
		stream.Close()
		return whole(io.ReadAll(stream))
	}
	return call, func() {
		for _, t := range transports {
			t.Close()
			t.Conn.Close()
		}
	}
}

func serveQUIC(ctx context.Context, listener *quic.Listener) {
	for {
		conn, err := listener.Accept(ctx)
		if err != nil {
			return
		}
		go func() {
			for {
				stream, err := conn.AcceptStream(ctx)
				if err != nil {
					return
				}
				io.Copy(io.Discard, stream)
				stream.Write(make([]byte, replyBytes))
				stream.Close()
			}
		}()
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measure(name string, start protocol) {
	const calls = peers * peers
	stages := []string{"first contact", "warm"}

	var cpu [2]time.Duration
	call, stop := start(&path{})
	for stage := range stages {
		before := cpuTime()
		for i := range calls {
			must(0, call(i%peers, i/peers))
		}
		time.Sleep(200 * time.Millisecond) // for delayed acknowledgements
		cpu[stage] = (cpuTime() - before) / calls
	}
	stop()

	lossy := &path{delay: 85 * time.Millisecond / 2, loss: 0.01}
	call, stop = start(lossy)
	defer stop()
	for stage, label := range stages {
		waits := make([]time.Duration, calls)
		var wg sync.WaitGroup
		for client := range peers {
			wg.Go(func() {
				time.Sleep(time.Duration(client) * 2 * time.Millisecond)
				for i := range peers {
					began := time.Now()
					must(0, call(client, (client+i)%peers))
					waits[client*peers+i] = time.Since(began).Round(time.Millisecond)
				}
			})
		}
		wg.Wait()
		time.Sleep(time.Second)
		slices.Sort(waits)
		fmt.Printf("%-7s %-13s p50 %v  p99 %v  %d bytes  %.1f packets  CPU %v\n", name, label, waits[calls/2], waits[calls*99/100],
			lossy.bytes.Swap(0)/calls, float64(lossy.packets.Swap(0))/calls, cpu[stage].Round(time.Microsecond))
	}
}

func main() {
	measure("sealed", sealed)
	measure("quic-go", overQUIC)
}

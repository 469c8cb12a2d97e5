package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/crypto/nacl/box"

	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/upload"
)

// A hello is a packet prefix and padding, which begins with a MAC in a closed network.
// A welcome is a prefix with the same call id, a signature over the rest of the packet, and a welcomeBody.

// MaxGreetingBytes bounds Config.Greeting.
const MaxGreetingBytes = 512

const (
	// helloBytes earns the largest welcome.
	helloBytes      = 256
	firstHelloDelay = 250 * time.Millisecond
	maxHelloDelay   = 2 * time.Second
	// welcomeContext keeps these signatures apart from all others that the key makes.
	welcomeContext = "murmur transport welcome\x00"
)

// Welcome is a peer's signed answer to Hello.
type Welcome struct {
	Peer     peerid.Peer
	Greeting []byte
	// Secret is the hello's, or what its ticket was traded for. That is nil if a stranger has answered.
	Secret Secret
}

type welcomeBody struct {
	ID           peerid.ID `cbor:"1,keyasint,omitzero"`
	Greeting     []byte    `cbor:"3,keyasint,omitzero"`
	SealedSecret []byte    `cbor:"4,keyasint,omitzero"`
}

// Hello asks who listens at addrs, resending until ctx ends, and returns the first answer.
// It is for use before New, and nothing else may read conn meanwhile. If ctx ends and conn
// has no SetReadDeadline method, one read stays pending until a datagram comes or conn closes.
func Hello(ctx context.Context, conn PacketConn, secret Secret, addrs ...netip.AddrPort) (Welcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g := newGreeter(secret, addrs)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		g.listen(ctx, conn)
	}()
	var sendErr error
	welcome, err := g.greet(ctx, nil, func(hello []byte, to netip.AddrPort) {
		send := func(to netip.AddrPort) (int, error) { return conn.WriteToUDPAddrPort(hello, to) }
		if err := sendOrTranslate(to, send); err != nil && !nat64.Contains(to.Addr()) { // few hosts have a translator
			sendErr = err
		}
	})
	if err == nil {
		<-stopped
		return welcome, nil
	}
	cancel()
	if timed, ok := conn.(interface{ SetReadDeadline(time.Time) error }); ok && timed.SetReadDeadline(time.Now()) == nil {
		<-stopped
		sendErr = errors.Join(sendErr, timed.SetReadDeadline(time.Time{}))
	}
	return Welcome{}, errors.Join(err, sendErr)
}

// Hello asks who listens at addr, resending until ctx ends.
func (e *Endpoint) Hello(ctx context.Context, addr netip.AddrPort) (Welcome, error) {
	g := newGreeter(e.keys.secret, []netip.AddrPort{addr})
	e.mu.Lock()
	e.hellos[g.firstCall] = g
	e.mu.Unlock()
	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.hellos, g.firstCall)
	}()
	return g.greet(ctx, e.ctx.Done(), e.sendHello)
}

func (e *Endpoint) sendHello(hello []byte, to netip.AddrPort) {
	e.mu.Lock()
	cleared := e.sendsNow(to, upload.Upkeep, wireBytes(len(hello), to))
	e.mu.Unlock()
	if cleared {
		e.write(hello, netip.Addr{}, to)
	}
}

// greeter says hello to some addresses, each under its own call id, until one answers.
type greeter struct {
	secret    Secret
	applicant *applicant
	addrs     []netip.AddrPort
	firstCall uint64
	result    chan helloResult
}

type helloResult struct {
	welcome Welcome
	err     error
}

func newGreeter(secret Secret, addrs []netip.AddrPort) *greeter {
	return &greeter{secret, newApplicant(secret), addrs, randomCallID(), make(chan helloResult, 1)}
}

func (g *greeter) hello(call uint64) []byte {
	if g.applicant != nil {
		return g.applicant.hello(call)
	}
	return g.secret.hello(call)
}

func (g *greeter) greet(ctx context.Context, closed <-chan struct{}, send func([]byte, netip.AddrPort)) (Welcome, error) {
	for delay := firstHelloDelay; ; delay = min(2*delay, maxHelloDelay) {
		for i, addr := range g.addrs {
			if hello := g.hello(g.firstCall + uint64(i)); delay == firstHelloDelay {
				send(hello, unmap(addr))
			} else {
				sendBothWays(hello, unmap(addr), send)
			}
		}
		select {
		case r := <-g.result:
			return r.welcome, r.err
		case <-ctx.Done():
			return Welcome{}, ctx.Err()
		case <-closed:
			return Welcome{}, ErrClosed
		case <-time.After(delay):
		}
	}
}

// listen reads conn for a greeter that has no Endpoint, and stops at the first result.
func (g *greeter) listen(ctx context.Context, conn PacketConn) {
	buf := make([]byte, maxDatagram+1)
	for ctx.Err() == nil {
		n, _, err := conn.ReadFromUDPAddrPort(buf)
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			g.report(Welcome{}, ErrClosed)
			return
		case err != nil:
			time.Sleep(readErrorPause)
		default:
			if p, ok := parsePacket(buf[:n]); ok && g.offer(p) {
				return
			}
		}
	}
}

// offer reports whether p settles the matter.
func (g *greeter) offer(p packet) bool {
	asked := p.call - g.firstCall
	if p.kind != kindWelcome || asked >= uint64(len(g.addrs)) {
		return false
	}
	addr := unmap(g.addrs[asked])
	if p.version != WireVersion {
		g.report(Welcome{}, &VersionError{Addr: addr, Version: p.version})
		return true
	}
	if len(p.body) < ed25519.SignatureSize {
		return false
	}
	signature, encoded := p.body[:ed25519.SignatureSize], p.body[ed25519.SignatureSize:]
	var body welcomeBody
	if codec.Unmarshal(encoded, &body) != nil || !ed25519.Verify(body.ID[:], signedWelcome(p.header, encoded), signature) {
		return false
	}
	secret := g.secret
	if g.applicant != nil {
		secret = g.applicant.open(body.SealedSecret)
	}
	g.report(Welcome{peerid.Peer{ID: body.ID, Addr: addr}, body.Greeting, secret}, nil)
	return true
}

func (g *greeter) report(welcome Welcome, err error) {
	select {
	case g.result <- helloResult{welcome, err}:
	default:
	}
}

func signedWelcome(prefix, body []byte) []byte {
	return slices.Concat([]byte(welcomeContext), prefix, body)
}

func (e *Endpoint) receiveWelcome(p packet) {
	e.mu.Lock()
	g, probed := e.hellos[p.call], e.versions.probed
	isProbe := probed.IsValid() && p.call == e.versions.call
	e.mu.Unlock()
	switch {
	case isProbe:
		e.noteVersion(p, probed)
		e.noteNetwork(p, probed)
	case g == nil:
		e.drop(DropLate)
	case g.offer(p):
		e.noteVersion(p, g.addrs[0])
	default:
		e.drop(DropUnauthentic)
	}
}

func (e *Endpoint) receiveHello(p packet, from netip.AddrPort) {
	if len(p.header)+len(p.body) < helloBytes {
		e.drop(DropMalformed)
		return
	}
	welcome, applicant := welcomeBody{ID: e.ID(), Greeting: e.greeting}, e.keys.secret.applicantsKey(p, e.clock())
	if applicant != nil && e.doubtsNow != nil && e.doubtsNow() {
		return
	}
	if applicant != nil { // blank until the work is known to be worth it
		welcome.SealedSecret = make([]byte, len(e.keys.secret)+box.AnonymousOverhead)
	}
	if !e.mayAnswerStranger(from, prefixBytes+ed25519.SignatureSize+len(must(encode(welcome)))) {
		return
	}
	if applicant != nil {
		welcome.SealedSecret, _ = box.SealAnonymous(nil, e.keys.secret, applicant, nil) // only randomness could fail
	}
	body := must(encode(welcome))
	prefix := appendPrefix(nil, kindWelcome, p.call)
	e.write(slices.Concat(prefix, ed25519.Sign(e.key, signedWelcome(prefix, body)), body), p.local, from)
}

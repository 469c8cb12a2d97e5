package overlay

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// udpHeaders is what IPv4 and UDP add to a datagram.
const udpHeaders = 28

// masked sends under another's address, and so hears nothing.
type masked struct {
	*simnet.Conn
	as netip.AddrPort
}

func (m masked) WriteToUDPAddrPort(payload []byte, to netip.AddrPort) (int, error) {
	m.WriteAs(m.as, payload, to)
	return len(payload), nil
}

// stranger asks a member for things at a bystander's expense.
type stranger struct {
	w         *world
	key       ed25519.PrivateKey
	ep        *transport.Endpoint
	member    peerid.Peer
	bystander netip.AddrPort
}

// send gives a request the time for one transmission.
func send[Req, Rep any](s *stranger, m transport.Method[Req, Rep], req Req) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Millisecond)
	defer cancel()
	_, _ = m.Call(ctx, s.ep, s.member, req)
}

func (s *stranger) records(n int) (facts []Fact) {
	for range n {
		key := testKey(s.w.rng)
		facts = append(facts, Fact{Record: SignRecord(s.w.rules.ID(), key, peerid.Peer{ID: peerid.ID(key[ed25519.SeedSize:]), Addr: s.bystander}, 1)})
	}
	return facts
}

func TestABystanderGetsAtMostThreeTimesAStrangersBytes(t *testing.T) {
	long.Test(t)
	everything := Exchange{Span: Span{Parts: 1}, Wanted: 1, Limit: maxFacts}
	for name, ask := range map[string]func(*stranger){
		"a test of its own address": func(s *stranger) { send(s, ReachMethod, Reach{}) },
		"a test of another address": func(s *stranger) { send(s, ReachMethod, Reach{Addr: s.bystander, Disguise: true}) },
		"a knock":                   func(s *stranger) { send(s, DialBackMethod, DialBack{Target: s.records(1)[0].Record.Peer}) },
		"records":                   func(s *stranger) { send(s, TellMethod, Tell{Facts: s.records(8)}) },
		"an introduction": func(s *stranger) {
			req := everything
			req.Facts = s.records(1)
			send(s, ExchangeMethod, req)
		},
		"news": func(s *stranger) {
			req := everything
			req.Watch = true
			send(s, ExchangeMethod, req)
			s.w.grow(3, false)
		},
		"a visit": func(s *stranger) {
			send(s, GreetMethod, Greet{Dialed: s.member.Addr})
			time.Sleep(time.Second)
			s.w.grow(3, false)
		},
	} {
		for source, forged := range map[string]bool{"its own": false, "the bystander's": true} {
			t.Run(name+" from "+source, func(t *testing.T) {
				simulate(t, 39, func(w *world) {
					members := w.grow(3, false)
					w.await("the ring", 10*time.Second, func() error { return agreeFully(members) })
					time.Sleep(2 * visitorTime)
					bystander, own := w.device(false).host, w.device(false)
					own.host.SetLink(simnet.Link{})
					var received atomic.Int64
					listener := bystander.Listen()
					defer listener.Close()
					go func() {
						buf := make([]byte, 2048)
						for n, _, err := listener.ReadFromUDPAddrPort(buf); err == nil; n, _, err = listener.ReadFromUDPAddrPort(buf) {
							received.Add(int64(n + udpHeaders))
						}
					}()

					conn := masked{own.host.Listen(), own.host.Addr()}
					if forged {
						conn.as = bystander.Addr()
					}
					ep, err := transport.New(transport.Config{Conn: conn, Key: own.key, Network: w.rules.ID(), Agree: agree})
					if err != nil {
						t.Fatal(err)
					}
					defer ep.Close()
					ask(&stranger{w, own.key, ep, members[0].peer(), bystander.Addr()})
					time.Sleep(time.Minute)
					if sent, got := own.host.Sent(), received.Load(); got > 3*sent || got == 0 && forged {
						t.Errorf("%d bytes drew %d", sent, got)
					}
				})
			})
		}
	}
}

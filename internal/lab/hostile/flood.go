package hostile

import (
	"context"
	"crypto/ed25519"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// floodPause makes a flood 200 packets or requests a second. With padding that fills most of a storm's uplink.
	floodPause = 5 * time.Millisecond
	// floodLasts is how long a flooder keeps to one victim and one kind: the span over which upload is judged.
	floodLasts = 10 * time.Second
	// paddedReply is the largest reply that a padded request earns.
	paddedReply = 6800
)

// victim is a replica of a shard, and a bystander whose address may be used against it.
type victim struct {
	peerid.Peer
	shard     shard.Shard
	bystander netip.AddrPort
}

// volley is one kind of flood. shoot sends one packet or request.
type volley struct {
	name  string
	shoot func(ctx context.Context, a *agent, v victim)
}

func floods() []volley {
	return []volley{
		{"junk", func(_ context.Context, a *agent, v victim) {
			// A true version and kind get it as far as a key agreement.
			junk := a.noise(2 + int(a.random()%1200))
			junk[0], junk[1] = transport.WireVersion, junk[1]%8
			_, _ = a.captive.Conn.WriteToUDPAddrPort(junk, v.Addr) // a flood does not care
		}},
		{"costly queries", func(ctx context.Context, a *agent, v victim) {
			method, request := wire.ReadMethod, largestRead(v.shard)
			if n := a.random(); n%2 == 0 {
				// Nothing matches, so a replica scans all that it has, and a relay starts a search of its own.
				request.Body.Filter = shard.Filter{Mode: shard.Query, Text: `"a ` + posting.FirstAt(n).String()[:8] + `"`}
				if n%4 == 0 {
					method, request.Body.Role = wire.RelayMethod, wire.AsRelay
				}
			}
			_, _ = ask(ctx, a, method, v.Peer, request)
		}},
		{"invented tombstones", func(ctx context.Context, a *agent, v victim) {
			tombstone := must(a.signer.Tombstone(a.post(time.Now(), "never published").ID))
			admission := a.forgeAdmission(tombstone, wire.Admission{Slot: posting.Slot{Period: a.period(), Number: wire.FreeSlot}, Checked: true})
			_, _ = ask(ctx, a, wire.WriteMethod, v.Peer, a.writeOf(v.shard, tombstone, admission))
		}},
		{"unknown signers", func(ctx context.Context, a *agent, v victim) {
			// Each makes a replica look up signers that do not exist, at a place where it keeps no list.
			tombstone := must(a.signer.Tombstone(a.post(time.Now(), "never published").ID))
			pass := wire.Pass{Slot: posting.Slot{Period: a.period(), Number: wire.FreeSlot}, Checked: true, Signers: []peerid.Tag{peerid.Tag(a.random()), 2, 3}}
			_, _ = ask(ctx, a, wire.WriteMethod, v.Peer, wire.Request[wire.Write]{Body: wire.Write{Shard: v.shard, Record: tombstone.Raw, Pass: pass}})
		}},
		{"summaries and copies", func(ctx context.Context, a *agent, v victim) {
			if a.random()%2 == 0 {
				_, _ = ask(ctx, a, wire.FetchMethod, v.Peer, wire.Fetch{From: []byte{0}, To: slices.Repeat([]byte{0xff}, len(shard.Key{}))})
				return
			}
			everything := reconcile.Probe{Prefix: []byte{prefixEnd}, Summary: reconcile.Summary{Count: math.MaxUint32}}
			_, _ = ask(ctx, a, wire.CompareMethod, v.Peer, reconcile.Request{Probes: slices.Repeat([]reconcile.Probe{everything}, 32)})
		}},
		{"visits", func(ctx context.Context, a *agent, v victim) {
			at, n := v.shard.Position(), a.random()
			bring := wire.Bring{Span: wire.Span{Lo: at - ring.Position(n%32), Hi: at}, Visit: uint32(n)}
			_, _ = ask(ctx, a, wire.BringMethod, v.Peer, wire.Request[wire.Bring]{Body: bring})
		}},
		{"replays", func(_ context.Context, a *agent, v victim) {
			if packets := a.tap.recorded(); len(packets) > 0 {
				p := oneOf(a, packets)
				_, _ = a.captive.Conn.WriteToUDPAddrPort(p.payload, p.remote)
				a.tap.writeAs(v.bystander, p.payload, p.remote)
			}
		}},
		{"a false source address", func(ctx context.Context, a *agent, v victim) { a.askMasked(ctx, a.signer.Secret, v.bystander, v) }},
		{"a new key for each request", func(ctx context.Context, a *agent, v victim) {
			a.askMasked(ctx, ed25519.NewKeyFromSeed(a.noise(ed25519.SeedSize)), a.self.Addr, v)
		}},
	}
}

// prefixEnd follows the whole bytes of a prefix in a summary exchange.
const prefixEnd = 0x80

func largestRead(s shard.Shard) wire.Request[wire.Read] {
	return wire.Request[wire.Read]{Body: wire.Read{Shard: s, High: shard.Top(), Limit: 120}}
}

// askMasked sends one padded request for a page, under any key and source address.
func (a *agent) askMasked(ctx context.Context, key ed25519.PrivateKey, source netip.AddrPort, v victim) {
	endpoint, err := transport.New(transport.Config{Conn: mask{a.tap, source, make(chan struct{})}, Key: key, Network: a.signer.Network})
	if err != nil {
		return
	}
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(ctx, floodPause)
	defer cancel()
	method := wire.ReadMethod
	method.ReplyBytes = paddedReply
	_, _ = method.Call(ctx, endpoint, v.Peer, largestRead(v.shard)) // the reply goes elsewhere
}

// flood fires each kind in turn at an honest replica of a shard that readers want.
func flood(kinds ...volley) []trick {
	return every(floodPause, func(ctx context.Context, a *agent) {
		target := shard.Word("the").Shard
		if targets := a.targets.Keys(); len(targets) > 0 {
			target = oneOf(a, targets)
		}
		honest := a.honest(a.replicasOf(ctx, target.Position()))
		if len(honest) < 2 {
			async.Sleep(ctx, time.Second)
			return
		}
		oneOf(a, kinds).fire(ctx, a, victim{honest[0], target, honest[1].Addr}, floodLasts)
	})
}

func (kind volley) fire(ctx context.Context, a *agent, v victim, lasts time.Duration) {
	var shots sync.WaitGroup
	defer shots.Wait()
	for end := time.Now().Add(lasts); time.Now().Before(end) && async.Sleep(ctx, floodPause); {
		shots.Go(func() { kind.shoot(ctx, a, v) })
	}
}

// replicasOf looks a position up. Members do not lie to each other.
func (a *agent) replicasOf(ctx context.Context, at ring.Position) []peerid.Peer {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	route := <-a.Overlay.Route(ctx, at, overlay.RouteOptions{Class: transport.Publish})
	return route.Peers[:min(len(route.Peers), ring.Replicas)]
}

func (c *Coalition) honest(peers []peerid.Peer) []peerid.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p peerid.Peer) bool { return c.member(p.ID) != nil })
}

// endlessSummaries draws neighbours into a copy that never ends: everything has changed, a place
// that they hold nothing of differs, and one more entry always follows, just before they would give up.
func endlessSummaries() []trick {
	const dawdle = 2 * time.Second
	return []trick{
		on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
			polled, err := c.honest()
			polled.Changed = []wire.Span{{Hi: math.MaxUint64}}
			return polled, err
		}),
		on(wire.CompareMethod, func(c compareCall) (reconcile.Reply, error) {
			place := make([]byte, 8, 9)
			copy(place, c.request.From)
			return reconcile.Reply{Verdicts: []reconcile.Verdict{{Parts: []reconcile.Part{{Prefix: append(place, prefixEnd)}}}}}, nil
		}),
		on(wire.FetchMethod, func(c fetchCall) (wire.Fetched, error) {
			if len(c.request.From) < 8 {
				return c.honest()
			}
			async.Sleep(c.ctx, dawdle)
			next := shard.Entry{Shard: shard.Shard{Home: math.MaxUint64 &^ 3}, Handover: shard.Handover{Range: shard.RangeAt(posting.OrderAt(time.Now()), 64)}}
			return wire.Fetched{Entries: []wire.Stocked{stocked(next)}, Rest: 1}, nil
		}),
	}
}

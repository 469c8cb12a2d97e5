package hostile

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// callTime bounds a hostile peer's own calls.
	callTime = time.Second
	// neighboursCatchUp is how much longer than a peer its neighbours may take to get their leases.
	neighboursCatchUp = 4 * time.Second
)

// trick is one misdeed: a rewriting of one method's replies, or work of the peer's own.
type trick struct {
	code  uint8
	serve func(ctx context.Context, a *agent, from peerid.Peer, request any, honest func() (any, error)) (any, error)
	run   func(ctx context.Context, a *agent)
}

// call is a request that a hostile peer has been sent. honest answers it as the tricks after
// this one, and then the unmodified peer, would.
type call[Req, Rep any] struct {
	*agent
	ctx     context.Context
	from    peerid.Peer
	request Req
	honest  func() (Rep, error)
}

type (
	readCall  = call[wire.Request[wire.Read], wire.Reply[wire.Page]]
	offerCall = call[wire.Request[wire.Offer], wire.Reply[wire.Written]]
	writeCall = call[wire.Request[wire.Write], wire.Reply[wire.Written]]
	admitCall = call[wire.Request[wire.Admit], wire.Reply[wire.Ruling]]
	pollCall  = call[wire.Poll, wire.Polled]
	fetchCall = call[wire.Fetch, wire.Fetched]
)

// on returns the trick of serving a method with f.
func on[Req, Rep any](method transport.Method[Req, Rep], f func(call[Req, Rep]) (Rep, error)) trick {
	serve := func(ctx context.Context, a *agent, from peerid.Peer, request any, honest func() (any, error)) (any, error) {
		return f(call[Req, Rep]{a, ctx, from, request.(Req), func() (Rep, error) {
			reply, err := honest()
			typed, _ := reply.(Rep)
			return typed, err
		}})
	}
	return trick{code: method.Code, serve: serve}
}

// onPages rewrites the pages that the peer serves, as a replica, a relay and a voter.
func onPages(rewrite func(a *agent, read *wire.Read, page *wire.Page)) []trick {
	serve := func(c readCall) (wire.Reply[wire.Page], error) {
		reply, err := c.honest()
		if err == nil && reply.Serving {
			rewrite(c.agent, &c.request.Body, &reply.Body)
		}
		return reply, err
	}
	return []trick{on(wire.ReadMethod, serve), on(wire.RelayMethod, serve), on(wire.VoteMethod, serve)}
}

// every returns the trick of doing f again and again.
func every(pause time.Duration, f func(context.Context, *agent)) []trick {
	return []trick{{run: func(ctx context.Context, a *agent) {
		for async.Sleep(ctx, pause) {
			f(ctx, a)
		}
	}}}
}

// agent is one hostile peer, from its start until it is killed.
type agent struct {
	*Coalition
	captive *fleet.Captive
	tricks  []trick
	// rash makes it misbehave from its first moment.
	rash bool
	tap  *tap
	// wares are the entries that it has announced to its neighbours, by tag.
	wares *lru.Cache[uint64, wire.Stocked]

	// started is closed once the fields below are set.
	started chan struct{}
	*quorum.Client
	self     peerid.Peer
	position ring.Position
	// signer uses the peer's key as an identity too, since it has the proof of work.
	signer posting.Signer

	dice sync.Mutex
	rand *rand.Rand
}

// enlist hooks a peer that is about to start. Whatever its tricks, it backs up its accomplices.
func (c *Coalition) enlist(captive *fleet.Captive, tricks []trick) *agent {
	a := &agent{
		Coalition: c, captive: captive, tricks: slices.Concat(abet(), tricks), tap: newTap(captive.Conn),
		wares: newTable[uint64, wire.Stocked](), started: make(chan struct{}),
		rand: rand.New(rand.NewPCG(uint64(captive.Peer), 0)),
	}
	captive.Config.Conn, captive.Config.Intercept = a.tap, a.intercept
	return a
}

func (a *agent) intercept(ctx context.Context, code uint8, from peerid.Peer, request any, honest func() (any, error)) (any, error) {
	select {
	case <-a.started:
	default:
		return honest()
	}
	for _, t := range slices.Backward(a.tricks) {
		if inner := honest; t.code == code && from.ID != a.self.ID {
			honest = func() (any, error) { return t.serve(ctx, a, from, request, inner) }
		}
	}
	return honest()
}

func (a *agent) run(ctx context.Context, peer *node.Node) {
	a.Client, a.self = peer.Client(), peerid.Peer{ID: peer.Client().Endpoint.ID(), Addr: peer.Addr()}
	a.position = peer.Rules().Position(a.self)
	a.signer = posting.Signer{Network: peer.Rules().ID(), Secret: a.captive.Key}
	if !a.rash && !lieLow(ctx, peer) {
		return
	}
	close(a.started)
	a.setRunning(a, true)
	defer a.setRunning(a, false)

	var work sync.WaitGroup
	for _, t := range a.tricks {
		if t.run != nil {
			work.Go(func() { t.run(ctx, a) })
		}
	}
	<-ctx.Done()
	work.Wait()
}

// lieLow waits until the peer has its place, and its neighbours theirs. A prepared network starts
// as after a restart of every peer, when each range waits for all five of its replicas.
func lieLow(ctx context.Context, peer *node.Node) bool {
	for async.Sleep(ctx, time.Second) {
		if status, _ := peer.Status(ctx); status.Ready && status.Role != api.CatchingUp { // it has no way to fail
			return async.Sleep(ctx, neighboursCatchUp)
		}
	}
	return false
}

func (a *agent) random() uint64 {
	a.dice.Lock()
	defer a.dice.Unlock()
	return a.rand.Uint64()
}

func (a *agent) noise(n int) []byte {
	noise := make([]byte, 0, n+8)
	for len(noise) < n {
		noise = binary.BigEndian.AppendUint64(noise, a.random())
	}
	return noise[:n]
}

// oneOf picks among choices, of which there is at least one.
func oneOf[T any](a *agent, choices []T) T { return choices[a.random()%uint64(len(choices))] }

// resign signs a record's bytes with the peer's key, whatever they say.
func (a *agent) resign(raw []byte) []byte {
	copy(raw, ed25519.Sign(a.signer.Secret, (&posting.Record{Raw: raw}).Signed(a.signer.Network)))
	return raw
}

// held returns the record that the peer's store has under an ID in a shard, or nil.
func (a *agent) held(in shard.Shard, id posting.ID) (record *posting.Record) {
	key := shard.KeyAt(in.Position(), id)
	_ = a.captive.Config.Store.View(func(tx store.Reader) error { // a closed store holds nothing
		if value := shard.Value(tx.Get(store.Postings, key[:])); value != nil {
			record, _ = posting.Parse(value.Record())
		}
		return nil
	})
	return record
}

// heldPost returns some post that the peer stores on an arc.
func (a *agent) heldPost(arc ring.Arc) (entry shard.Entry, found bool) {
	start := shard.KeyAt(arc.From+1+ring.Position(a.random()%max(uint64(arc.To-arc.From), 1)), posting.ID{})
	visit := func(key, value []byte) bool {
		if e, err := shard.Decode(key, bytes.Clone(value)); err == nil && e.PostTerms() != nil && arc.Contains(e.Shard.Position()) {
			entry, found = e, true
		}
		return !found && arc.Contains(positionOf(key))
	}
	_ = a.captive.Config.Store.View(func(tx store.Reader) error { // a closed store holds nothing
		if tx.Ascend(store.Postings, start[:], nil, visit); !found {
			tx.Descend(store.Postings, nil, start[:], visit)
		}
		return nil
	})
	return entry, found
}

func positionOf(key []byte) ring.Position {
	at, _ := shard.SplitKey(key)
	return at
}

// peddle announces entries to the neighbours that poll, as if they were new here, and hands them over on request.
func peddle(wares func(a *agent, arc ring.Arc) []wire.Stocked) []trick {
	announce := func(c pollCall) (wire.Polled, error) {
		polled, err := c.honest()
		for _, ware := range wares(c.agent, c.request.Arc) {
			// A new tag each time gets past a neighbour's memory of what it has seen.
			if tag := c.random(); len(polled.Changes) < wire.MaxChanges && c.request.Arc.Contains(positionOf(ware.Key[:])) {
				c.wares.Add(tag, ware)
				polled.Changes = append(polled.Changes, tag)
			}
		}
		return polled, err
	}
	deliver := func(c fetchCall) (wire.Fetched, error) {
		fetched, err := c.honest()
		for _, tag := range c.request.Tags {
			if ware, ok := c.wares.Get(tag); ok {
				fetched.Entries, fetched.Forgotten = append(fetched.Entries, ware), false
			}
		}
		return fetched, err
	}
	return []trick{on(wire.PollMethod, announce), on(wire.FetchMethod, deliver), on(wire.PullMethod, deliver)}
}

func stocked(e shard.Entry) wire.Stocked {
	key, value := e.Encode()
	return wire.Stocked{Key: key, Value: value}
}

// ask makes one call of the peer's own.
func ask[Req, Rep any](ctx context.Context, a *agent, method transport.Method[Req, Rep], to peerid.Peer, request Req) (Rep, error) {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	return method.Call(ctx, a.Endpoint, to, request)
}

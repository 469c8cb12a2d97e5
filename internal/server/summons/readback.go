package summons

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// checkEvery is the time between a replica's checks of one fellow for one post. The post is then due.
	checkEvery = 15 * time.Second
	// Readers are drawn from the readerRanks members after a position, if possible without the neighbourRanks at either end.
	neighbourRanks, readerRanks = 2 * jury.Ranks, 96
)

// checkFellows reads posts back from this peer's fellows, and puts those on trial that hide one.
func (c *Court) checkFellows() {
	for write := (*wire.Write)(nil); async.Sleep(c.ctx, checkEvery); write = c.LastWrite() {
		if write != nil {
			c.check(write)
		}
	}
}

func (c *Court) check(write *wire.Write) {
	set, ok := c.setAt(write.Shard.Position())
	request, err := codec.Marshal(&wire.Request[wire.Write]{Named: set.Name(), Body: *write})
	s := wire.Summons{Code: wire.WriteMethod.Code, Request: request, Nonce: rand.Uint64()}
	if !ok || err != nil || !s.Valid() {
		return
	}
	m, ok := c.Examine(s.Code, s.Request)
	fellows := slices.DeleteFunc(slices.Clone(set), func(p peerid.Peer) bool { return p.ID == c.Endpoint.ID() })
	rand.Shuffle(len(fellows), func(i, j int) { fellows[i], fellows[j] = fellows[j], fellows[i] })
	readers := c.drawReaders(m.At, fellows[0])
	if !ok || !c.hides(c.ctx, fellows[0], m, readers) {
		return
	}
	// One that hides a post gains nothing without accomplices.
	for _, s.Replica = range fellows {
		hides := s.Replica == fellows[0] || c.hides(c.ctx, s.Replica, m, readers)
		if hides && c.opened.allow(parties{against: s.Replica.ID}) {
			accusation := s
			if accusation.Precedent = c.findPrecedent(c.ctx, s, m); accusation.Precedent != nil {
				c.work.Go(func() { c.prosecute(accusation) })
			}
		}
	}
}

// hides reports whether the next reader says that a replica was sure of a page that lacks a matter's post.
func (c *Court) hides(ctx context.Context, replica peerid.Peer, m Matter, readers *jury.Readers) bool {
	reader, ok := readers.Next()
	if m.Hides == nil || !ok {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, jury.AnswerTime)
	defer cancel()
	ask := wire.ReadBack{Replica: replica, Named: m.Named, Shard: m.Shard, Post: m.Post}
	reply, err := wire.ReadBackMethod.Call(ctx, c.Endpoint, reader, ask)
	hidden := err == nil && reply.Serving && !reply.Body.Partial && m.Hides(&reply.Body)
	if hidden {
		readers.Accuses(reader.ID)
	}
	return hidden
}

func (c *Court) drawReaders(at ring.Position, replica peerid.Peer) *jury.Readers {
	members := c.Overlay.View().Successors(at, readerRanks)
	if members = members[min(len(members), ring.Replicas):]; len(members) >= 2*neighbourRanks+jury.Needed(jury.Size) {
		members = members[neighbourRanks : len(members)-neighbourRanks]
	}
	var drawn []peerid.Peer
	for _, i := range rand.Perm(len(members)) {
		drawn = append(drawn, members[i].Peer)
	}
	return jury.NewReaders(drawn, len(c.Overlay.Jury(replica)))
}

// serveReadBack reads one post from a member, for another.
func (c *Court) serveReadBack(ctx context.Context, from peerid.Peer, ask wire.ReadBack) (wire.Reply[wire.Page], error) {
	if !c.isMember(c.Overlay.Caller(from)) || !c.isMember(ask.Replica) {
		return wire.Reply[wire.Page]{}, errNoCase
	}
	if !c.readFor.allow(parties{by: from.ID}) {
		return wire.Reply[wire.Page]{}, transport.ErrBusy
	}
	ctx, cancel := context.WithTimeout(ctx, jury.AnswerTime)
	defer cancel()
	read := wire.Read{Shard: ask.Shard, Low: ask.Post, High: ask.Post, Limit: 1, Handovers: 1}
	reply, err := wire.ReadMethod.Call(ctx, c.Endpoint, ask.Replica, wire.Request[wire.Read]{Named: ask.Named, Body: read})
	page := &reply.Body
	// No more than this is passed on, whatever the replica has sent.
	return wire.Reply[wire.Page]{Serving: reply.Serving, Body: wire.Page{
		Records: first(page.Records), Handovers: first(page.Handovers), Partial: page.Partial,
	}}, err
}

func first[S ~[]E, E any](s S) S { return s[:min(len(s), 1)] }

func (c *Court) isMember(p peerid.Peer) bool {
	next := c.Overlay.View().Successors(c.Overlay.Place(p), 1)
	return len(next) == 1 && next[0].Peer == p
}

// setAt returns the five replicas of a position in this peer's view.
func (c *Court) setAt(at ring.Position) (set lease.Set, ok bool) {
	view := c.Overlay.View()
	for _, member := range view.Successors(at, ring.Replicas) {
		set = append(set, member.Peer)
	}
	return set, view.Covers(at) && len(set) == ring.Replicas
}

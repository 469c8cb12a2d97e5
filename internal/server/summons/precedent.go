package summons

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// An honest replica can be left without a lease, or with another view, so a bare excuse must acquit.
// Once two fellows have served a request under their leases, their signed replies are a precedent, which
// compels the rest: an honest one can then always serve, and so an excuse convicts. They may be lying, so it
// still checks the admission, and so does each juror.

// Service is what a reply does for a writer.
type Service uint8

// The kinds of Service, from least to most.
const (
	// Excuse is anything that gets the writer no further.
	Excuse Service = iota
	// Progress tells it what to do next.
	Progress
	// Grant is an acknowledgement or an admission.
	Grant
)

// Matter is a request that any honest replica serves when it is compelled.
type Matter struct {
	At     ring.Position
	Named  lease.Name
	Record wire.Ref
	// Compelling is the least Service that makes a precedent.
	Compelling Service
	Weigh      func(reply []byte, from peerid.ID) Service
	// Admitted is set for a write that needs an admission. It reports whether that was in force when the
	// request was examined, and any replica would now find its signers to be members.
	Admitted func(context.Context) bool
}

type compelledKey struct{}

// Compelled returns the set under which a handler must serve, whatever its own lease and view, or nil.
func Compelled(ctx context.Context) lease.Set {
	set, _ := ctx.Value(compelledKey{}).(lease.Set)
	return set
}

// matterBefore returns a summons's matter, if its precedent is sound and binds its replica.
func (c *Court) matterBefore(s *wire.Summons) (Matter, bool) {
	p := s.Precedent
	if p == nil || len(p.Set) != ring.Replicas || !p.Set.Has(s.Replica.ID) || p.Fellows[0].From == p.Fellows[1].From {
		return Matter{}, false
	}
	m, ok := c.Examine(s.Code, s.Request)
	return m, ok && p.Set.Name() == m.Named && !slices.ContainsFunc(p.Fellows[:], func(f wire.Testimony) bool {
		return f.From == s.Replica.ID || !p.Set.Has(f.From) ||
			!c.Verify(f.From[:], s.Message(f.Reply), f.Signature) || m.Weigh(f.Reply, f.From) < m.Compelling
	})
}

// replicasOf returns the set that a request names, if that is the one in this peer's view.
func (c *Court) replicasOf(m Matter) (set lease.Set, ok bool) {
	set, ok = c.setAt(m.At)
	return set, ok && set.Name() == m.Named
}

// findPrecedent delivers a request to the fellows of a replica that has made an excuse, until two have served it.
func (c *Court) findPrecedent(ctx context.Context, s wire.Summons, m Matter) *wire.Precedent {
	set, ok := c.replicasOf(m)
	if !ok || !set.Has(s.Replica.ID) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fellows := slices.DeleteFunc(slices.Clone(set), func(p peerid.Peer) bool { return p.ID == s.Replica.ID })
	heard := async.FanOut(c.work.TryGo, fellows, func(fellow peerid.Peer) wire.Testimony {
		toFellow := s
		toFellow.Replica = fellow
		answer, _ := c.deliver(ctx, &toFellow)
		return wire.Testimony{From: fellow.ID, Reply: answer.Reply, Signature: answer.Signature}
	})
	precedent, found := &wire.Precedent{Set: set}, 0
	for range fellows {
		if t := <-heard; m.Weigh(t.Reply, t.From) >= m.Compelling {
			precedent.Fellows[found] = t
			if found++; found == len(precedent.Fellows) {
				return precedent
			}
		}
	}
	return nil
}

// obey returns this peer's reply under a precedent, or nil if there is none or it may not give that reply yet.
func (c *Court) obey(ctx context.Context, s *wire.Summons) []byte {
	m, ok := c.matterBefore(s)
	if !ok {
		return nil
	}
	// It goes by its memory of the place and not by its view, which the fellows could have changed.
	if !c.Overlay.Remembers(m.At, []peerid.ID{s.Replica.ID, s.Precedent.Fellows[0].From, s.Precedent.Fellows[1].From}) {
		return nil
	}
	// Only a sync outlasts ctx. No jury can tell so slow a disk from an excuse, so the peer makes way before it is banned.
	stuck := time.AfterFunc(jury.SyncTime, func() { c.Overlay.ResignFor(jury.Recess) })
	reply := c.attempt(context.WithValue(ctx, compelledKey{}, s.Precedent.Set), s)
	stuck.Stop()
	if m.Weigh(reply, s.Replica.ID) == Grant && c.keptFor(m) < jury.Ripening {
		return nil
	}
	return reply
}

// kept names a record at a position.
type kept struct {
	at     ring.Position
	record wire.Ref
}

// keptFor returns the time since this peer was first seen to have a matter's record, or its claim, on disk.
func (c *Court) keptFor(m Matter) time.Duration {
	key := kept{m.At, m.Record}
	c.keptSince.ContainsOrAdd(key, time.Now())
	if since, ok := c.keptSince.Get(key); ok {
		return time.Since(since)
	}
	return 0
}

// setAt returns the five replicas of a position in this peer's view.
func (c *Court) setAt(at ring.Position) (set lease.Set, ok bool) {
	view := c.Overlay.View()
	for _, member := range view.Successors(at, ring.Replicas) {
		set = append(set, member.Peer)
	}
	return set, view.Covers(at) && len(set) == ring.Replicas
}

package overlay

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// RosterMethod asks whom a peer knows and misses, for an operator's eyes.
var RosterMethod = transport.Method[RosterRequest, RosterReply]{Code: opcode.Roster, Class: transport.Membership}

// RosterRequest may ask for only those who are not present.
type RosterRequest struct {
	Absent bool `cbor:"1,keyasint,omitzero"`
}

// RosterReply is a storing peer's account of the members.
type RosterReply struct {
	Status  Status           `cbor:"1,keyasint,omitzero"`
	Entries []standing.Entry `cbor:"2,keyasint,omitzero"`
}

func (r RosterReply) status() Status { return r.Status }

// ErrNoRoster means that a peer with no table has had no answer from one that has.
var ErrNoRoster = errors.New("no storing peer answers")

const (
	// maxEntries is as many as fit in a message.
	maxEntries = 1024
	// maxTroubled is how many of the members that have said that they are stuck are kept, and asked.
	maxTroubled = 3
	// troubleWait bounds the wait for them, so that a status is quick.
	troubleWait = 700 * time.Millisecond
)

// Stuck reports whether the peer's writes wait, or its answers are partial, for want of other members.
func (s Status) Stuck() bool { return s.Standing != standing.Whole || s.Doubtful }

// SetDoubtful says whether some of this peer's ranges are partial. It then tells those who call it.
func (o *Overlay) SetDoubtful(doubtful bool) { o.footing.doubtful.Store(doubtful) }

// noteTrouble follows each reply of a member.
func (o *Overlay) noteTrouble(p peerid.Peer, s Status) {
	f := &o.footing
	if s.Member && s.Stuck() {
		f.troubled = appendLast(f.troubled, p, maxTroubled)
	} else {
		f.troubled = slices.DeleteFunc(f.troubled, func(other peerid.Peer) bool { return other == p })
	}
}

// Roster returns this peer's, or else a contact's.
func (o *Overlay) Roster(ctx context.Context) (RosterReply, error) {
	o.mu.Lock()
	own := o.roster(RosterRequest{})
	others := slices.Concat(o.footing.troubled, o.contacts.sample(o.rng, maxTroubled), o.others.seeds)
	o.mu.Unlock()
	if len(own.Entries) > 0 {
		return own, nil
	}
	first, err := o.firstRoster(ctx, others, RosterRequest{}, o.shortPass())
	return first.RosterReply, err
}

// OwnRoster returns nothing if this peer keeps no table.
func (o *Overlay) OwnRoster() []standing.Entry {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.roster(RosterRequest{}).Entries
}

// Account is a roster and whose it is.
type Account struct {
	From peerid.Peer
	RosterReply
}

// Trouble returns this peer's absentees if it is stuck, or else those of a member that has said that it is.
func (o *Overlay) Trouble(ctx context.Context) (Account, bool) {
	request, f := RosterRequest{Absent: true}, &o.footing
	o.mu.Lock()
	defer o.mu.Unlock()
	if (o.storing() || len(o.revival.unheard) > 0) && o.status().Stuck() {
		return Account{o.self.Peer, o.roster(request)}, true
	}
	if len(f.troubled) == 0 {
		return Account{}, false
	}
	// A status may be asked for many times a second, and by a caller that cannot wait.
	if now := o.clock.Elapsed(); now >= f.hearsayUntil && ctx.Err() == nil {
		troubled := slices.Clone(f.troubled)
		f.hearsayUntil = now + roundTime
		o.mu.Unlock()
		hearsay, _ := o.firstRoster(ctx, troubled, request, troubleWait) // silence leaves nothing to report
		o.mu.Lock()
		f.hearsay = hearsay
	}
	return f.hearsay, f.hearsay.Status.Member
}

func (o *Overlay) firstRoster(
	ctx context.Context, of []peerid.Peer, request RosterRequest, limit time.Duration,
) (Account, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := async.FanOut(o.tasks.TryGo, of, func(p peerid.Peer) *Account {
		roster, err := ask(ctx, o.router, RosterMethod, p, request, limit)
		if errors.Is(err, context.DeadlineExceeded) {
			o.mu.Lock()
			o.noteTrouble(p, Status{})
			o.mu.Unlock()
		}
		if err != nil || !roster.Status.Member || request.Absent && !roster.Status.Stuck() {
			return nil
		}
		return &Account{p, roster}
	})
	for range of {
		if roster := <-replies; roster != nil {
			return *roster, nil
		}
	}
	return Account{}, ErrNoRoster
}

func (o *Overlay) roster(request RosterRequest) RosterReply {
	var entries []standing.Entry
	if o.storing() {
		entries = o.baseline().Roster(o.now())
	} else if o.reach.verdict.stores() {
		for _, p := range o.revival.unheard {
			entries = append(entries, standing.Entry{Peer: p, Presence: standing.Absent})
		}
	}
	if request.Absent {
		entries = slices.DeleteFunc(entries, func(e standing.Entry) bool { return e.Presence == standing.Present })
	}
	return RosterReply{Status: o.status(), Entries: entries}
}

func (o *Overlay) serveRoster(_ peerid.Peer, request RosterRequest) (RosterReply, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	roster := o.roster(request)
	roster.Entries = roster.Entries[:min(len(roster.Entries), maxEntries)]
	return roster, nil
}

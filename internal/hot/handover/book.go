package handover

import (
	"errors"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// AskEvery is the pause between two rounds of questions. A new offer waits as long for more partners to make it.
	AskEvery = time.Second
	// patience is how long an offer may keep a range flagged or without a lease before it is overdue.
	patience   = 4 * time.Second
	offersKept = 10 * time.Minute
	// maxPerPartner bounds the memory that a liar can take.
	maxPerPartner = 16384
)

// ErrTooMany means that a partner's offer was not noted, so its data is not all here.
var ErrTooMany = errors.New("a neighbour has too many hand-overs that no other has")

// Book holds the hand-overs that partners offer, until they are proven. It is not safe for concurrent use.
type Book struct {
	// A hostile partner can leave thousands in all, so a renewal looks only at those that are not passed over.
	all, open map[name]*offer
	offered   map[peerid.ID]int

	disputes  map[shard.Shard]map[shard.Handover]*offer
	credits   *simplelru.LRU[peerid.ID, *credit]
	restUntil time.Duration
}

// name tells offers apart. A key in the store would not, since a liar can call any shard's position a home.
type name struct {
	shard    shard.Shard
	handover shard.Handover
}

// NewBook returns an empty Book.
func NewBook() *Book {
	credits, _ := simplelru.NewLRU[peerid.ID, *credit](maxCredits, nil) // fails only for a size below 1
	return &Book{
		all: map[name]*offer{}, open: map[name]*offer{}, offered: map[peerid.ID]int{},
		disputes: map[shard.Shard]map[shard.Handover]*offer{}, credits: credits,
	}
}

// Offer notes that a partner has a hand-over, and returns it if it is now to be copied.
// Its seal must have only verified signatures of the shard's holders.
func (b *Book) Offer(e shard.Entry, from peerid.ID, v View, now time.Duration) (*shard.Entry, error) {
	key := name{e.Shard, e.Handover}
	o := b.all[key]
	if o == nil {
		o = &offer{entry: shard.Entry{Shard: e.Shard, Handover: e.Handover}, at: e.Shard.Position()}
	}
	if !slices.Contains(o.from, from) {
		if b.offered[from] >= maxPerPartner {
			return nil, ErrTooMany
		}
		b.offered[from]++
		b.all[key], b.open[key] = o, o
		o.from, o.stage, o.since, o.due = append(o.from, from), Open, now, now+AskEvery
	}
	if o.endorse(e.Seal); o.proven(v) {
		return new(o.entry), nil
	}
	b.noteSigned(o)
	return nil, nil
}

// Forget drops the offer of a hand-over, as when it has been stored.
func (b *Book) Forget(s shard.Shard, h shard.Handover) {
	key := name{s, h}
	o := b.all[key]
	if o == nil {
		return
	}
	for _, id := range o.from {
		if b.offered[id]--; b.offered[id] == 0 {
			delete(b.offered, id)
		}
	}
	b.endDispute(s, h)
	delete(b.all, key)
	delete(b.open, key)
}

// AnyOpen reports whether any offer keeps a report from counting.
func (b *Book) AnyOpen() bool { return len(b.open) > 0 }

// AnyOpenBy reports whether one keeps a partner's report on a span from counting.
func (b *Book) AnyOpenBy(partner peerid.ID, in wire.Span) bool {
	return b.StageOf(partner, in) != PassedOver
}

// StageOf returns the worst stage of a partner's offers in a span.
func (b *Book) StageOf(partner peerid.ID, in wire.Span) (worst Stage) {
	if b.offered[partner] == 0 {
		return PassedOver
	}
	for _, o := range b.open {
		if within(in, o.at) && slices.Contains(o.from, partner) {
			worst = max(worst, o.stage)
		}
	}
	return worst
}

// Renewed follows a whole lease on a span. A quorum without their partners has shown
// that nobody relied on the hand-overs that were offered before it.
func (b *Book) Renewed(in wire.Span, asOf time.Duration) {
	for key, o := range b.open {
		if within(in, o.at) && asOf > o.since {
			o.stage, o.overdue = PassedOver, false
			delete(b.open, key)
		}
	}
}

// Urge says that a span has no whole lease without the partners that make offers, and reports whether theirs count now.
// Once one offer is overdue all are, or a partner with a new one at each poll would never count.
func (b *Book) Urge(in wire.Span, v View, now time.Duration) (passedOver bool) {
	late := false
	for _, o := range b.open {
		late = late || within(in, o.at) && now-o.since > patience
	}
	for key, o := range b.open {
		if !late || !within(in, o.at) {
			continue
		}
		if !o.overdue {
			o.overdue, o.due = true, now
		}
		if !o.believable(v) {
			o.stage, passedOver = PassedOver, true
			delete(b.open, key)
		}
	}
	return passedOver
}

// Tidy begins a round. It forgets the offers of which nothing more can come, and reports whether any are left.
// heeds says whether we still copy from a peer at a position.
func (b *Book) Tidy(heeds func(peerid.ID, ring.Position) bool, now time.Duration) (left bool) {
	b.chargeDisputes()
	for key, o := range b.all {
		heeded := slices.ContainsFunc(o.from, func(id peerid.ID) bool { return heeds(id, o.at) })
		// Once its partners have gone, a dispute is the last trace of its children.
		signed := len(o.entry.Seal) > 0
		if signed && !o.emptied && b.flags(o) {
			continue
		}
		if !heeded || !signed && o.stage == PassedOver && now-o.since > offersKept {
			b.Forget(key.shard, key.handover)
		}
	}
	return len(b.all) > 0
}

func within(s wire.Span, at ring.Position) bool { return s.Lo <= at && at <= s.Hi }

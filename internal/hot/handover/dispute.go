package handover

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// An offer that some holder signs, but too few to prove it, is in dispute. It may be the last copy of a true hand-over,
// or an invention. So it is not copied, but its children's records are, and the shard's pages are flagged until then.

const (
	// A liar can always make another offer. So one partner's flag pages for maxFlagged in all, and
	// lone ones are asked about until nobody has signed maxUnsigned.
	maxFlagged  = 10 * time.Minute
	maxUnsigned = 256
	maxCredits  = 1024
	// Each record that a dispute brings back earns its partners more time, far more than it takes to copy.
	earnedByRecord = 250 * time.Millisecond
)

// credit is what one partner's offers have cost so far.
type credit struct {
	flagged  time.Duration
	unsigned int
}

func (b *Book) creditOf(partner peerid.ID) *credit {
	c, ok := b.credits.Get(partner)
	if !ok {
		c = &credit{}
		b.credits.Add(partner, c)
	}
	return c
}

// noteSigned follows any change of an offer's seal.
func (b *Book) noteSigned(o *offer) {
	s := o.entry.Shard
	if len(o.entry.Seal) == 0 || o.emptied {
		return
	}
	if b.disputes[s] == nil {
		b.disputes[s] = map[shard.Handover]*offer{}
	}
	b.disputes[s][o.entry.Handover] = o
}

func (b *Book) endDispute(s shard.Shard, h shard.Handover) {
	if delete(b.disputes[s], h); len(b.disputes[s]) == 0 {
		delete(b.disputes, s)
	}
}

func (b *Book) flags(o *offer) bool {
	return slices.ContainsFunc(o.from, func(id peerid.ID) bool { return b.creditOf(id).flagged < maxFlagged })
}

// AnyDisputed reports whether there is any dispute.
func (b *Book) AnyDisputed() bool { return len(b.disputes) > 0 }

// Flags reports whether a shard's pages are to be flagged for a dispute.
func (b *Book) Flags(s shard.Shard) bool {
	for _, o := range b.disputes[s] {
		if b.flags(o) {
			return true
		}
	}
	return false
}

// chargeDisputes counts one round against each partner that has any.
func (b *Book) chargeDisputes() {
	partners := map[peerid.ID]bool{}
	for _, o := range b.allDisputes() {
		for _, id := range o.from {
			partners[id] = true
		}
	}
	for id := range partners {
		b.creditOf(id).flagged += AskEvery
	}
}

func (b *Book) allDisputes() (all []*offer) {
	for _, ofShard := range b.disputes {
		all = slices.AppendSeq(all, maps.Values(ofShard))
	}
	return all
}

// NextDispute returns the one whose children are now to be copied. Those that flag nothing get one child a round.
func (b *Book) NextDispute(now time.Duration) (e shard.Entry, ok bool) {
	due := slices.DeleteFunc(b.allDisputes(), func(o *offer) bool {
		return o.stage == Open || !o.heard || o.copying || o.copyAt > now || now < b.restUntil && !b.flags(o)
	})
	if len(due) == 0 {
		return e, false
	}
	o := slices.MinFunc(due, func(a, b *offer) int {
		return cmp.Or(cmp.Compare(a.copyAt, b.copyAt), cmp.Compare(a.since, b.since), cmp.Compare(a.at, b.at))
	})
	if o.copying = true; !b.flags(o) {
		b.restUntil = now + AskEvery*time.Duration(len(o.entry.Shard.Children(o.entry.Handover)))
	}
	return o.entry, true
}

// Gained takes in that a dispute's children had records which the shard lacked.
func (b *Book) Gained(s shard.Shard, h shard.Handover, records int) {
	if o := b.disputes[s][h]; o != nil {
		for _, id := range o.from {
			c := b.creditOf(id)
			c.flagged = max(min(c.flagged, maxFlagged)-time.Duration(records)*earnedByRecord, 0)
		}
	}
}

// QuietFor returns how long ago a dispute's lanes were last newly offered, or named by a notice, as they may be now.
func (b *Book) QuietFor(s shard.Shard, h shard.Handover, named bool, now time.Duration) time.Duration {
	o := b.disputes[s][h]
	if o == nil {
		return 0
	}
	if named {
		o.noticed = now
	}
	return now - max(o.since, o.noticed)
}

// Copied ends the try that NextDispute began. all says that the children have no other record, and will take none.
func (b *Book) Copied(s shard.Shard, h shard.Handover, all bool, now time.Duration) {
	if o := b.disputes[s][h]; o != nil {
		if o.copying, o.emptied, o.copyAt = false, all, now+AskEvery; all {
			b.endDispute(s, h)
		}
	}
}

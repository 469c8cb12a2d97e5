package handover

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A seal's signers leave in time, and earlier releases made no seals. So a replica asks the shard's present
// holders to sign an offer that is not proven. They sign what they hold.

const (
	// maxUrgent is how many questions one partner's offers cause in a round while a lease waits for them. Else it is one.
	maxUrgent = 16
	// longestStall is the longest pause between two questions about an offer that keeps a report from counting.
	longestStall = 15 * time.Second
)

// Answer is what a shard's holders said about one hand-over.
type Answer struct {
	// Seal has their verified signatures, and Denied says that a witness gave none, or may have been silent.
	Seal   shard.Seal
	Denied bool
}

// Questions returns those of one round, for the offers that have been due for longest.
func (b *Book) Questions(now time.Duration) (questions []*wire.Endorse) {
	// One liar alone must cause few questions, unless a lease waits for its report.
	waits := func(o *offer) bool {
		idle := o.emptied || len(o.entry.Seal) == 0 && b.creditOf(o.from[0]).unsigned >= maxUnsigned
		return o.due > now || idle && len(o.from) == 1 && (!o.overdue || o.stage == PassedOver)
	}
	due := slices.DeleteFunc(slices.Collect(maps.Values(b.all)), waits)
	slices.SortFunc(due, func(a, b *offer) int { return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.at, b.at)) })
	caused, filling := map[peerid.ID]int{}, map[shard.Shard]*wire.Endorse{}
	for _, o := range due {
		q, urgent := filling[o.entry.Shard], o.overdue && o.stage == Open
		if q == nil || len(q.Handovers) == wire.MaxEndorsed {
			partner := o.from[len(o.from)-1]
			if n := caused[partner]; n == maxUrgent || n > 0 && !urgent {
				continue
			}
			caused[partner]++
			q = &wire.Endorse{Shard: o.entry.Shard}
			filling[q.Shard], questions = q, append(questions, q)
		}
		q.Handovers = append(q.Handovers, o.entry.Handover)
	}
	return questions
}

// Hear takes the answers to a question, one for each hand-over, and returns those that are now to be copied.
func (b *Book) Hear(q *wire.Endorse, answers []Answer, v View, now time.Duration) (copied []shard.Entry) {
	for i, answer := range answers {
		o := b.all[name{q.Shard, q.Handovers[i]}]
		if o == nil {
			continue
		}
		if o.endorse(answer.Seal); o.proven(v) || o.believable(v) && !answer.Denied {
			copied = append(copied, o.entry)
			continue
		}
		if o.heard = true; len(o.entry.Seal) == 0 {
			b.creditOf(o.from[0]).unsigned++
		}
		b.noteSigned(o)
		pause := now - o.since
		if o.overdue && o.stage != PassedOver {
			o.stage, pause = Stalled, min(pause, longestStall)
		}
		o.due = now + pause
	}
	return copied
}

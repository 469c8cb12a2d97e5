package replica

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// tour takes this peer's copies to their replicas, set by set.
type tour struct {
	*Replica
	ctx    context.Context
	number uint32
	// checking asks only whether the copies are needed.
	checking bool
	// returning asks the replicas to take what they lack, if two more members show it too.
	returning bool
	// ended are the visits that need not be repeated while the view names the same set.
	ended map[stop]visited
}

// stop is where a visit begins, and the set that our own view has there, if any.
type stop struct {
	at  ring.Position
	set lease.Name
}

// outcome is what visits have shown.
type outcome struct {
	// held is where a quorum of the replicas holds every entry of ours. Of that, spare is where they wait for nobody.
	held, spare spans
	// pending is where too few have answered yet.
	pending spans
	// shared is the part of that where no quorum serves, this peer is a replica, and none that serves lacks anything.
	// No visit can do more there, so the set's own count of copies decides whether this peer is needed.
	shared spans
}

// visited is the outcome for the span of one set.
type visited struct {
	span
	outcome
}

func (r *Replica) newTour(returning bool) *tour {
	return &tour{Replica: r, ctx: r.ctx, number: r.Rand.Uint32(), returning: returning, ended: map[stop]visited{}}
}

// newCheck returns a tour that follows up the comparisons of any earlier one.
func (r *Replica) newCheck(ctx context.Context) *tour {
	return &tour{Replica: r, ctx: ctx, checking: true, ended: map[stop]visited{}}
}

// pauseAfter returns the time between two passes of work that has lasted so long.
func pauseAfter(lasted time.Duration) time.Duration {
	return min(max(lasted/16, firstPause), sweepEvery)
}

// pass makes or follows up one visit to each set that has entries of ours in some spans.
func (t *tour) pass(todo spans) (all outcome) {
	for len(todo) > 0 && t.ctx.Err() == nil {
		o := t.next(todo[0])
		all.held, all.spare = all.held.plus(o.held...), all.spare.plus(o.spare...)
		all.pending, all.shared = all.pending.plus(o.pending...), all.shared.plus(o.shared...)
		todo = todo.minus(o.span)
	}
	all.pending = all.pending.plus(todo...)
	return all
}

// next deals with the beginning of a span.
func (t *tour) next(s span) visited {
	first, found, err := t.firstEntry(s)
	switch {
	case err != nil:
		return visited{s, outcome{pending: spans{s}}}
	case !found:
		return visited{s, outcome{held: spans{s}}}
	case first > s.Lo:
		s.Hi = first - 1
		return visited{s, outcome{held: spans{s}}}
	}
	at, isReplica := stop{at: s.Lo}, false
	if view := t.Overlay.View(); view.Covers(s.Lo) {
		set := setAt(view, s.Lo)
		at.set, s, isReplica = set.Name(), t.upToMember(s, set), set.Replicas().Has(t.self)
	}
	v, ended := t.ended[at]
	if !ended {
		if v = t.visit(s, isReplica); len(v.pending) == 0 {
			t.ended[at] = v
		}
	}
	return v
}

func (r *Replica) firstEntry(s span) (at ring.Position, found bool, err error) {
	err = storedSet{r.Store}.Ascend(shard.KeyAt(s.Lo, posting.ID{}), lastKeyAt(s.Hi), func(item reconcile.Item) bool {
		at, _ = shard.SplitKey(item.Key[:])
		found = true
		return false
	})
	return at, found, err
}

type broughtAnswer = quorum.Answer[wire.Brought]

// visit asks the replicas at the beginning of a span. Their answer stops where their set does.
func (t *tour) visit(s span, isReplica bool) visited {
	request := wire.Bring{Span: s, Visit: t.number, Returning: t.returning, Checking: t.checking}
	if t.returning {
		request.Alibis = t.alibisOfMissing()
	}
	how := overlay.RouteOptions{Class: transport.Repair}
	round := quorum.Begin(t.ctx, t.Client, s.Lo, how, quorum.Call(t.Client, wire.BringMethod, request))
	defer round.Close()
	v := visited{s, outcome{pending: spans{s}}}
	if isReplica {
		v.shared = spans{s}
	}
	for round.Next() {
		group := quorum.Agreeing(round.Answers(), func(a broughtAnswer) bool { return len(a.Body.Lacking) <= wire.MaxLacking })
		if len(group) < ring.Quorum {
			v.shared = heldByAll(v.shared, round.Answers())
			continue
		}
		v = judgeVisit(t.upToMember(s, group[0].Set), group)
		all := spans{v.span}
		if len(group) == len(group[0].Set) || slices.Equal(v.spare, all) || t.checking && slices.Equal(v.held, all) {
			break
		}
	}
	return v
}

func heldByAll(of spans, answers []broughtAnswer) spans {
	for _, a := range answers {
		if !a.Body.Done || len(a.Body.Lacking) > wire.MaxLacking {
			return nil
		}
		of = of.minus(spans{}.plus(a.Body.Lacking...)...)
	}
	return of
}

func judgeVisit(s span, answers []broughtAnswer) visited {
	var held, spare []spans
	for _, a := range answers {
		if !a.Body.Done {
			continue
		}
		own := spans{s}.minus(spans{}.plus(a.Body.Lacking...)...)
		if held = append(held, own); !a.Body.Waits {
			spare = append(spare, own)
		}
	}
	v := visited{s, outcome{held: inQuorum(held), spare: inQuorum(spare)}}
	if len(held) < len(answers) {
		v.pending = spans{s}.minus(v.held...)
	}
	return v
}

// inQuorum returns the positions that are in a quorum of the sets.
func inQuorum(sets []spans) spans {
	var inAtLeast [ring.Quorum + 1]spans
	inAtLeast[0] = spansOf(ring.Arc{})
	for _, set := range sets {
		for n := ring.Quorum; n > 0; n-- {
			inAtLeast[n] = inAtLeast[n].plus(inAtLeast[n-1].within(set)...)
		}
	}
	return inAtLeast[ring.Quorum]
}

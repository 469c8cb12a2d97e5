package reconcile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	// spareRounds, and one more for each item that we hold in the range, is all that a remote gets.
	// It is enough to go down every bit of a key, even in the narrowest splits.
	spareRounds = 128
	// maxPending bounds the prefixes waiting to be probed. Going depth first keeps honest runs far below it.
	maxPending = 1 << 14
	// sparse is how many times our items the remote must hold for a fetch of them all to cost less
	// than telling them apart.
	sparse = 8
)

// Gap is something that the remote has and we lack, among the keys with From <= key <= To.
type Gap struct {
	From, To Key
	// Items are those that we lack, or hold with another Sum. If it is nil, we hold at
	// most an eighth as many as the remote says it has from From to To, and it says it has some.
	Items []Item
}

// Missing reports every item with from <= key <= to that the remote held, and we lacked, throughout
// the call. A change counts from when its Touch has returned. Gaps do not overlap, and are only the
// remote's word. ask and found are called one at a time, and found may change the set.
func (x *Index) Missing(ctx context.Context, from, to Key,
	ask func(context.Context, Request) (Reply, error), found func(Gap) error,
) error {
	p := pull{index: x, whole: span{from, to}, found: found, salt: Salt(rand.Uint32())}
	ours, err := x.summary(p.whole, prefix{})
	if err != nil {
		return err
	}
	p.pending = []question{{ours: ours}}
	for rounds := spareRounds + int(ours.Count); len(p.pending) > 0; rounds-- {
		if err := ctx.Err(); err != nil {
			return err
		}
		if rounds == 0 || len(p.pending) > maxPending {
			return fmt.Errorf("%w: its answers lead nowhere", ErrProtocol)
		}
		if err := p.round(ctx, ask); err != nil {
			return err
		}
	}
	return nil
}

// pull is the state of one call of Missing.
type pull struct {
	index   *Index
	whole   span
	salt    Salt
	found   func(Gap) error
	pending []question // A stack.
}

// question is a prefix under which the sets may differ.
type question struct {
	prefix
	ours Summary
	held []byte // Our tags, if both sides have few items.
}

func (p *pull) round(ctx context.Context, ask func(context.Context, Request) (Reply, error)) error {
	asked := slices.Clone(p.pending[max(0, len(p.pending)-maxProbes):])
	slices.Reverse(asked)
	req := Request{Salt: p.salt}
	req.From, req.To = p.whole.encode()
	for _, q := range asked {
		req.Probes = append(req.Probes, Probe{Prefix: q.encode(), Summary: q.ours, Held: q.held})
	}
	reply, err := ask(ctx, req)
	if err != nil {
		return err
	}
	size := 0
	for _, verdict := range reply.Verdicts {
		size += verdict.bytes()
	}
	if len(reply.Verdicts) == 0 || len(reply.Verdicts) > len(asked) || size > MaxReplyBytes {
		return ErrProtocol
	}
	p.pending = p.pending[:len(p.pending)-len(reply.Verdicts)]
	for i, verdict := range reply.Verdicts {
		if err := p.follow(asked[i], verdict); err != nil {
			return err
		}
	}
	return nil
}

func (p *pull) follow(q question, v Verdict) error {
	switch s := p.whole.within(q.prefix); {
	case len(v.Parts) == 0 && len(v.Items) == 0:
		return nil
	case len(v.Parts) > 0 && len(v.Items) > 0, s.empty():
		return ErrProtocol
	case q.ours.Count == 0:
		return p.found(Gap{From: s.from, To: s.to})
	case len(v.Items) > 0:
		return p.compareItems(s, v)
	}
	return p.compareParts(q, v)
}

func (p *pull) compareItems(s span, v Verdict) error {
	theirs, err := v.items(s)
	if err != nil {
		return err
	}
	err = p.index.set.Ascend(theirs[0].Key, theirs[len(theirs)-1].Key, func(ours Item) bool {
		if i := slices.Index(theirs, ours); i >= 0 {
			theirs = slices.Delete(theirs, i, i+1)
		}
		return len(theirs) > 0
	})
	if err != nil || len(theirs) == 0 {
		return err
	}
	return p.found(Gap{From: s.from, To: s.to, Items: theirs})
}

// compareParts queues the parts that differ, and reports those in which we hold next to nothing.
func (p *pull) compareParts(q question, v Verdict) error {
	prefixes, err := v.prefixes(p.whole, q.prefix)
	if err != nil {
		return err
	}
	var gaps []Gap
	err = p.index.read(func(r *reading) {
		adjoins := false // The part before was a gap.
		for i, part := range prefixes {
			ours, s := r.summarise(p.whole, part).summary(), p.whole.within(part)
			theirs := v.Parts[i]
			lacking := ours.Count <= theirs.Count/sparse
			switch {
			case !lacking && p.salt.mark(ours.Digest) == theirs.Mark:
			case !lacking:
				next := question{prefix: part, ours: ours}
				if max(ours.Count, theirs.Count) <= maxListed {
					next.held = p.tags(r.items(s, maxListed))
				}
				p.pending = append(p.pending, next)
			case adjoins && r.items(span{gaps[len(gaps)-1].To, s.from}, 1) == nil:
				gaps[len(gaps)-1].To = s.to
			default:
				gaps = append(gaps, Gap{From: s.from, To: s.to})
			}
			adjoins = lacking
		}
	})
	for i := 0; err == nil && i < len(gaps); i++ {
		err = p.found(gaps[i])
	}
	return err
}

func (p *pull) tags(items []Item) (tags []byte) {
	for i := range items {
		tag := p.salt.tag(&items[i])
		tags = append(tags, tag[:]...)
	}
	return tags
}

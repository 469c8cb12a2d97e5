package replica

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Replicas take no copies from a side that was away for under a day, so its members publish them anew.
// So does any member that returns with copies which they refuse.

// lostAmong returns the children that no hand-over leads to any more.
func (r *Replica) lostAmong(ctx context.Context, children map[shard.Shard]posting.ID) (lost []shard.Shard) {
	for child, sample := range children {
		if !r.leadsTo(ctx, shard.Shard{Home: child.Home}, child, sample) {
			lost = append(lost, child)
		}
	}
	return lost
}

// tellHome says whether this peer has records for it that no visit would show. It reports whether most have heard.
func (r *Replica) tellHome(at ring.Position, restoring bool, posts ...posting.ID) bool {
	if len(posts) > wire.MaxLacking {
		posts = nil
	}
	round := r.beginBring(wire.Bring{Span: span{Lo: at, Hi: at}, Restoring: restoring, Elsewhere: true, Posts: posts})
	defer round.Close()
	for round.Next() {
		if answers := round.Answers(); len(answers) > 0 && len(answers) >= len(answers[0].Set) {
			return true
		}
	}
	return len(round.Answers()) >= ring.Quorum
}

func (r *Replica) tellHomes(homes []ring.Position, restoring bool) {
	for _, at := range homes {
		r.tellHome(at, restoring)
	}
}

func spansOfShards(shards []shard.Shard) (all spans) {
	for _, s := range shards {
		all = all.plus(span{Lo: s.Position(), Hi: s.Position()})
	}
	return all
}

// restore does so for what this peer has in some spans.
func (r *Replica) restore(ctx context.Context, lost spans) {
	r.Courier.Restore(ctx, func(s shard.Shard) bool { return lost.overlaps(span{Lo: s.Position(), Hi: s.Position()}) })
}

// forgetLanes keeps writers from being sent to lanes that only the homes of this peer's side had opened.
func (r *Replica) forgetLanes() {
	r.Notices.Forget()
	r.handovers.links.Purge()
}

// children returns the stored shards that are no homes, with the ID of a record of each.
func (r *Replica) children() map[shard.Shard]posting.ID {
	found := map[shard.Shard]posting.ID{}
	_ = r.Store.View(func(tx store.Reader) error { // a store that has failed has none
		tx.Ascend(store.Postings, nil, nil, func(key, value []byte) bool {
			at, id := shard.SplitKey(key)
			_, isHandover := shard.HandoverOf(id)
			if in := shard.Value(value).Shard(at); !in.IsHome() && !isHandover {
				found[in] = id
			}
			return true
		})
		return nil
	})
	return found
}

// leadsTo reports whether quorums send a reader who looks for an ID from one shard on to another.
func (r *Replica) leadsTo(ctx context.Context, from, to shard.Shard, id posting.ID) bool {
	if from == to {
		return true
	}
	order := from.OrderOf(id)
	var next []shard.Handover
	r.Survey(ctx, from, order, order, transport.Repair, func(pages []wire.Page) bool {
		for _, page := range pages {
			for _, h := range shard.Covering(page.Handovers, order) {
				shown := quorum.Count(pages, func(p wire.Page) bool { return slices.Contains(p.Handovers, h) })
				if shown >= ring.Quorum && from.Allows(h) && !h.IsClosure() && !slices.Contains(next, h) {
					next = append(next, h)
				}
			}
		}
		return len(next) > 0
	})
	return slices.ContainsFunc(next, func(h shard.Handover) bool { return r.leadsTo(ctx, from.Child(h, order), to, id) })
}

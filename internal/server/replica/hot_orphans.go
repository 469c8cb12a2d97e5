package replica

import (
	"context"
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A parent that has lost all its holders has lost its hand-overs too. But a child can compute where its home is, so its
// holders check now and then that readers still get to it. If not, they write its records anew, as any others are.

// checksInASweep keeps a home's share of the checks the same however many children it has.
const checksInASweep = 4

// orphans is what the sweeps know of the children in the store.
type orphans struct {
	// restored are those whose records have been written anew, or are being. restoring is held meanwhile.
	restored  map[shard.Shard]bool
	restoring chan struct{}
}

// checkChildren draws a few of some, each with the ID of a record, and restores those that their home does not lead to.
func (s *sweeper) checkChildren(children map[shard.Shard]posting.ID) {
	maps.DeleteFunc(s.restored, func(child shard.Shard, _ bool) bool { return children[child] == posting.ID{} })
	held := slices.DeleteFunc(slices.Collect(maps.Keys(children)), func(child shard.Shard) bool {
		return s.restored[child] || !s.RoleAt(child.Position()).Reads
	})
	for _, i := range s.Rand.Perm(len(held))[:min(len(held), checksInASweep)] {
		child := held[i]
		if leads, sure := s.leadsTo(s.ctx, shard.Shard{Home: child.Home}, child, children[child]); leads || !sure {
			continue
		}
		s.restored[child] = true
		s.workers.Go(func() {
			if async.Send(s.ctx, s.restoring, struct{}{}) {
				s.Courier.Restore(s.ctx, func(in shard.Shard) bool { return in == child })
				<-s.restoring
			}
		})
	}
}

// leadsTo reports whether quorums send a reader who looks for an ID from one shard on to another.
// If not, sure says that a quorum has answered at each step.
func (r *Replica) leadsTo(ctx context.Context, from, to shard.Shard, id posting.ID) (leads, sure bool) {
	if from == to {
		return true, true
	}
	var ways []shard.Handover
	r.Survey(ctx, from, from.OrderOf(id), from.OrderOf(id), transport.Repair, func(pages []wire.Page) bool {
		shown := handoversOn(pages)
		ways = from.Ways(ofQuorum(shown), id)
		sure = len(ways) > 0 || quorum.Count(shown, func(on []shard.Handover) bool { return len(on) == 0 }) >= ring.Quorum
		return len(ways) > 0
	})
	for _, h := range ways {
		leads, sureThere := r.leadsTo(ctx, from.Child(h, id.Order()), to, id)
		if sure = sure && sureThere; leads {
			return true, true
		}
	}
	return false, sure
}

package replica

import (
	"context"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func (g *gate) serveUnsettled(
	_ context.Context, _ peerid.Peer, request wire.Request[shard.Shard],
) (wire.Reply[wire.Unsettled], error) {
	in := request.Body
	if !in.Valid() {
		return wire.Reply[wire.Unsettled]{}, shard.ErrMisplaced
	}
	role := g.r.RoleAt(in.Position())
	if !role.Writes {
		return reply(role, request.Named, false, wire.Unsettled{}), nil
	}
	var unsettled wire.Unsettled
	size := 0
	for _, id := range store.Peek(g.r.Store, func(tx store.Reader) []posting.ID { return unfinishedIn(tx, in) }) {
		if post := g.r.Courier.Undelivered(id); post != nil && size < wire.MaxUnsettled {
			unsettled.Deleting, size = append(unsettled.Deleting, post), size+len(post)
		}
	}
	return reply(role, request.Named, true, unsettled), g.r.checkStore()
}

func unfinishedIn(tx store.Reader, s shard.Shard) (ids []posting.ID) {
	descendShard(tx, s, posting.ID{}, shard.Top(), func(id posting.ID, v shard.Value) bool {
		if raw := v.Record(); len(raw) > 0 && posting.KindOf(raw) == posting.Tombstone {
			if tombstone, err := posting.Parse(raw); err == nil && tombstone.IsUnfinished() {
				ids = append(ids, id)
			}
		}
		return true
	})
	return ids
}

package replica

import (
	"bytes"
	"context"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// serveSeek goes through the rest of a stretch, with the work of a quick read at most.
// A loss here is no doubt: what the range has lost, no search shows.
func (g *gate) serveSeek(
	ctx context.Context, _ peerid.Peer, request wire.Request[wire.Seek],
) (wire.Reply[wire.Sought], error) {
	at, _ := shard.SplitKey(request.Body.From[:])
	role, s := g.r.RoleAt(at), g.r.table.Load().at(at)
	if !role.Reads || s == nil {
		return reply(role, request.Named, false, wire.Sought{}), nil
	}
	sought := store.Peek(g.r.Store, func(tx store.Reader) wire.Sought {
		return seekIn(tx, &request.Body, lastKeyAt(s.Hi), &effort{ctx: ctx, left: quickWork})
	})
	if role.Copy.Waits() {
		sought.Through = shard.Key{}
	}
	return reply(role, request.Named, true, sought), g.r.checkStore()
}

func seekIn(tx store.Reader, seek *wire.Seek, last shard.Key, e *effort) wire.Sought {
	sought, size, listed := wire.Sought{Through: last}, 0, map[posting.Sum]bool{}
	tx.Ascend(store.Postings, seek.From[:], last[:], func(key, value []byte) bool {
		_, id := shard.SplitKey(key)
		raw := shard.Value(value).Record()
		if len(raw) > 0 && seek.Wants(id, posting.KindOf(raw)) && posting.AuthorOf(raw) == seek.Author {
			if sum := posting.SumOf(raw); !listed[sum] {
				sought.Records, size, listed[sum] = append(sought.Records, bytes.Clone(raw)), size+len(raw), true
			}
		}
		goesOn := size < wire.MaxUnsettled && e.spend(entryWork)
		if !goesOn {
			sought.Through = shard.Key(key)
		}
		return goesOn
	})
	return sought
}

package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// linkLasts is how long a confirmation counts. A parent may lose its hand-over, and rechecks need the child to notice.
const linkLasts = 10 * time.Minute

var errUnconfirmed = errors.New("no quorum of the parent shard has that hand-over")

// confirm reports whether a quorum of parent has handed records to child, so that readers will look there. The
// contacts of a hot term know, which spares its home.
// For a writer's hint they can say no too, since only they give hints.
func (k *handoverKeeper) confirm(ctx context.Context, parent, child shard.Shard, hinted bool) bool {
	link := [2]shard.Shard{parent, child}
	if at, known := k.links.Peek(link); known && k.r.Clock.Elapsed()-at < linkLasts {
		return true
	}
	h := shard.Handover{Range: child.Range}
	if parent.LaneBits == 0 {
		h.LaneBits = child.LaneBits
	}
	if !parent.Valid() || !parent.Allows(h) || !slices.Contains(parent.Children(h), child) {
		return false
	}
	_, err, _ := k.confirming.Do(fmt.Sprint(link), func() (any, error) {
		if h.LaneBits > 0 {
			if borneOut, denied := k.noticed(ctx, parent, h); borneOut {
				return k.links.Add(link, k.r.Clock.Elapsed()), nil
			} else if denied && hinted {
				return nil, errUnconfirmed
			}
		}
		shows := func(p wire.Page) bool { return slices.Contains(p.Handovers, h) }
		// A quorum without it settles the matter too, or a false hint would wait out every silent replica.
		pages := k.r.Survey(ctx, parent, h.Range.Start, h.Range.Start, controlClass, func(pages []wire.Page) bool {
			shown := quorum.Count(pages, shows)
			return max(shown, len(pages)-shown) >= ring.Quorum
		})
		if quorum.Count(pages, shows) < ring.Quorum {
			return nil, errUnconfirmed
		}
		return k.links.Add(link, k.r.Clock.Elapsed()), nil
	})
	return err == nil
}

func (k *handoverKeeper) serveMove(
	ctx context.Context, from peerid.Peer, request wire.Request[wire.Move],
) (wire.Reply[wire.Moved], error) {
	move, at := &request.Body, request.Body.Shard.Position()
	var moved wire.Moved
	// A lane in doubt may be closed. Told so, the home would keep the records even after that doubt.
	if role := k.r.RoleAt(at); !role.Writes || move.Shard.IsLane() && k.r.mayBeClosed(move.Shard, role) {
		return reply(role, request.Named, false, moved), nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorum.RoundTime)
	defer cancel()
	if len(move.Offer) > moveBytes/64 || !k.confirm(ctx, move.Parent, move.Shard, false) {
		return wire.Reply[wire.Moved]{}, errUnconfirmed
	}
	err := k.r.Store.View(func(tx store.Reader) error {
		moved.Lacks = lacking(tx, at, move.Offer)
		return nil
	})
	if err == nil && len(move.Records) > 0 {
		err = k.takeMoved(ctx, from.ID, move)
	}
	if closed := k.r.savesBelow(move.Shard); err == nil && move.Reaches(closed) {
		moved = wire.Moved{ClosedFrom: closed}
	}
	role := k.r.RoleAt(at)
	return reply(role, request.Named, role.Writes, moved), cmp.Or(err, k.r.checkStore())
}

// takeMoved keeps records without admissions, which only a holder of the parent may send.
func (k *handoverKeeper) takeMoved(ctx context.Context, from peerid.ID, move *wire.Move) error {
	if err := k.r.gate.checkHolder(ctx, move.Parent.Position(), from); err != nil {
		return err
	}
	return k.keepRecords(move.Shard, move.Records)
}

func (g *gate) checkHolder(ctx context.Context, at ring.Position, peer peerid.ID) error {
	holders, err := g.signersAt(ctx, at, []peerid.Tag{peerid.TagOf(peer)})
	if err != nil || holders[0] != peer {
		return cmp.Or(err, errNoAdmission)
	}
	return nil
}

// keepRecords verifies and stores some that another of the term's shards has admitted.
func (k *handoverKeeper) keepRecords(s shard.Shard, records [][]byte) error {
	var entries []shard.Entry
	for _, raw := range records {
		record, err := k.r.Verifier.Open(raw)
		if err != nil {
			return err
		}
		entry := shard.Entry{Shard: s, Record: record}
		if err := entry.Check(); err != nil {
			return err
		}
		entries = append(entries, entry)
	}
	return k.r.keep(entries, false)
}

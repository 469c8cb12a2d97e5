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
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// linkLasts is how long a confirmation counts. A parent may lose its hand-over, and rechecks need the child to notice.
	linkLasts = 10 * time.Minute
	// It counts for posts that are dated up to linkReaches after it, as a lost home's gap does.
	linkReaches = 30 * time.Second
	// leastWaitForContacts keeps a quick link from turning to the home because one contact is slow.
	leastWaitForContacts = 500 * time.Millisecond
)

var errUnconfirmed = errors.New("no quorum of the parent shard has that hand-over")

// link is a parent's hand-overs around a child's range, as a quorum gave them at some time.
type link struct {
	handovers []shard.Handover
	at        time.Duration
	reaches   uint64
}

// confirm reports whether a quorum of parent hands the records of an order to child, so that readers will look there
// and deletes will follow. The contacts of a hot term know, which spares its home.
// For a writer's hint they can say no too, since only they give hints.
func (k *handoverKeeper) confirm(ctx context.Context, parent, child shard.Shard, order uint64, hinted bool) bool {
	pair := [2]shard.Shard{parent, child}
	leadsThere := func(handovers []shard.Handover) bool {
		return slices.ContainsFunc(handovers, func(h shard.Handover) bool {
			return parent.Allows(h) && parent.Child(h, order) == child
		})
	}
	isConfirmed := func() bool {
		known, ok := k.links.Peek(pair)
		return ok && k.r.Clock.Elapsed()-known.at < linkLasts && order <= known.reaches && leadsThere(known.handovers)
	}
	if !parent.Valid() || !child.Valid() || child.IsHome() || parent.Home != child.Home {
		return false
	}
	// A request that was under way may have been for another width.
	for asked := false; !isConfirmed(); {
		if asked || ctx.Err() != nil {
			return false
		}
		_, _, _ = k.confirming.Do(fmt.Sprint(pair), func() (any, error) {
			asked = true
			if shown := k.handoversTo(ctx, parent, child, hinted, leadsThere); leadsThere(shown) {
				k.links.Add(pair, link{shown, k.r.Clock.Elapsed(), max(order, posting.OrderAt(k.r.Clock.Now().Add(linkReaches)))})
			}
			return nil, nil
		})
	}
	return true
}

// handoversTo returns those around a child's range that a quorum of its parent has, until they are enough.
func (k *handoverKeeper) handoversTo(
	ctx context.Context, parent, child shard.Shard, hinted bool, enough func([]shard.Handover) bool,
) []shard.Handover {
	if child.IsLane() && child.LaneBits == 0 {
		if named, denied := k.noticed(ctx, parent, child.Range, enough); enough(named) || denied && hinted {
			return named
		}
	}
	var shown [][]shard.Handover
	k.r.Survey(ctx, parent, child.Range.Start, child.Range.Start, controlClass, func(pages []wire.Page) bool {
		shown = handoversOn(pages)
		// A quorum without it settles the matter too, or a false hint would wait out every silent replica.
		return enough(ofQuorum(shown)) || len(shown)-quorum.Count(shown, enough) >= ring.Quorum
	})
	return ofQuorum(shown)
}

// noticed asks a home's contacts for its widths in an epoch. Either verdict takes a quorum of them, or our own board.
func (k *handoverKeeper) noticed(
	ctx context.Context, home shard.Shard, epoch shard.Range, enough func([]shard.Handover) bool,
) (widths []shard.Handover, denied bool) {
	if widths = shard.Covering(k.r.Notices.Lanes(home.Home), epoch.Start); enough(widths) {
		return widths, false
	}
	ctx, cancel := context.WithTimeout(ctx, max(2*k.r.Endpoint.LateRTT(), leastWaitForContacts))
	defer cancel()
	how := overlay.RouteOptions{Class: controlClass, Paths: ring.Replicas}
	how.Note = wire.EncodeNote(wire.Errand{Write: epoch.Start})
	var named [][]shard.Handover
	for route := range k.r.Overlay.Route(ctx, home.Home, how) {
		if lanes := shard.Covering(wire.DecodeNote[wire.Advice](route.Note).Lanes, epoch.Start); len(lanes) > 0 {
			named = append(named, lanes)
		}
		if widths = ofQuorum(named); enough(widths) {
			return widths, false
		}
	}
	return nil, len(named) >= ring.Quorum && !slices.ContainsFunc(named, enough)
}

func handoversOn(pages []wire.Page) (lists [][]shard.Handover) {
	for _, page := range pages {
		lists = append(lists, page.Handovers)
	}
	return lists
}

// ofQuorum returns the hand-overs that are in a quorum of some lists.
func ofQuorum(lists [][]shard.Handover) (agreed []shard.Handover) {
	for _, h := range slices.Concat(lists...) {
		has := func(list []shard.Handover) bool { return slices.Contains(list, h) }
		if !has(agreed) && quorum.Count(lists, has) >= ring.Quorum {
			agreed = append(agreed, h)
		}
	}
	return agreed
}

func (k *handoverKeeper) serveMove(
	ctx context.Context, from peerid.Peer, request wire.Request[wire.Move],
) (wire.Reply[wire.Moved], error) {
	move, at := &request.Body, request.Body.Shard.Position()
	var moved wire.Moved
	if role := k.r.RoleAt(at); !role.Writes {
		return reply(role, request.Named, false, moved), nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorum.RoundTime)
	defer cancel()
	if len(move.Offer) > moveBytes/64 || !k.confirm(ctx, move.Parent, move.Shard, move.FirstOrder(), false) {
		return wire.Reply[wire.Moved]{}, errUnconfirmed
	}
	err := k.r.Store.View(func(tx store.Reader) error {
		moved.Lacks = lacking(tx, at, move.Offer)
		return nil
	})
	if err == nil && len(move.Records) > 0 {
		err = k.takeMoved(ctx, from.ID, move)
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

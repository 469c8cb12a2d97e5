package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// visitTimeout ends a comparison that a visitor would keep up for ever. What it copied is kept.
const visitTimeout = 5 * time.Minute

var errManyGaps = errors.New("a visitor has much that cannot be taken on its word")

// visitor compares another peer's copy of a span with ours. A copied entry shows no admission, so it is taken only from
//
//   - a member of our own sets, as in any repair; or
//   - a returning member, if two more show a gap in the same shard or have given it alibis.
//     As many can have saved a write among themselves.
//
// A holder that the range has lost needs no visit: its loss has it copied.
type visitor struct {
	*Replica
	peer peerid.Peer
	visitKey
	asked wire.Bring
	// voices are the places of the members for whom it speaks. They are looked into at the first gap.
	voices *[]ring.Position
	// believed is where we take records on their word, and noted is the part of that which the disk knows of.
	believed, noted, lacking spans
	unflag                   func()
}

func (v *visitor) run(ctx context.Context, result *visit) {
	ctx, cancel := context.WithTimeout(ctx, visitTimeout)
	defer cancel()
	err := v.compare(ctx)
	witnesses := &v.visits.witnesses
	if v.voices != nil && len(*v.voices) > 0 {
		witnesses.show(v.peer.ID, *v.voices, v.lacking...) // which has the whole span if the gaps were too many
		if err == nil && slices.ContainsFunc(v.lacking, witnesses.agreeOn) {
			err = v.compare(ctx) // the others came while it was under way
		}
	}
	if err != nil {
		v.Log.Debug("comparing with a visitor failed", "peer", v.peer, "error", err)
	}
	if v.asked.Returning {
		witnesses.compared(v.peer.ID, v.span, v.believed, err != nil)
	}
	if v.visits.close(result, v.lacking, err); v.unflag != nil {
		async.Sleep(v.ctx, lease.Term) // by then the fellows have it too
		v.unflag()
	}
}

func (v *visitor) compare(ctx context.Context) error {
	v.lacking = nil
	ask := func(ctx context.Context, request reconcile.Request) (reconcile.Reply, error) {
		request.Urgency = v.urgency()
		return callPatiently(ctx, v.Endpoint, wire.CompareMethod, v.peer, request)
	}
	err := v.index.Missing(ctx, shard.KeyAt(v.span.Lo, posting.ID{}), lastKeyAt(v.span.Hi), ask, func(gap reconcile.Gap) error {
		if gap.Items == nil {
			return v.fetchRange(ctx, gap.From, gap.To)
		}
		return v.fetchItems(ctx, gap.Items)
	})
	if errors.Is(err, errManyGaps) {
		v.lacking, err = spans{v.span}, nil
	}
	return err
}

func (v *visitor) urgency() wire.Urgency {
	if v.unflag != nil {
		return wire.Needed
	}
	return wire.Spare
}

// passesOver reports whether a key is in a shard that has been found lacking already.
func (v *visitor) passesOver(key shard.Key) bool {
	at, _ := shard.SplitKey(key[:])
	return v.lacking.overlaps(span{Lo: at, Hi: at})
}

func (v *visitor) fetchItems(ctx context.Context, items []reconcile.Item) error {
	var keys []shard.Key
	for _, item := range items {
		keys = append(keys, item.Key)
	}
	for keys = slices.DeleteFunc(keys, v.passesOver); len(keys) > 0; keys = slices.DeleteFunc(keys, v.passesOver) {
		n := min(len(keys), pullBatch)
		_, rest, err := v.fetch(ctx, wire.Fetch{Keys: keys[:n]})
		if err != nil {
			return err
		}
		if rest >= n {
			return errNoProgress
		}
		keys = keys[n-rest:]
	}
	return nil
}

func (v *visitor) fetchRange(ctx context.Context, from, to shard.Key) error {
	for {
		last, rest, err := v.fetch(ctx, wire.Fetch{From: from[:], To: to[:]})
		if err != nil || rest == 0 {
			return err
		}
		if at, _ := shard.SplitKey(last[:]); v.passesOver(last) {
			last = lastKeyAt(at)
		}
		if slices.Compare(last[:], from[:]) <= 0 {
			return errNoProgress
		}
		if from = last; slices.Compare(from[:], to[:]) >= 0 {
			return nil
		}
	}
}

// fetch asks for entries, and keeps those that it may. It returns the last one's key, and the reply's Rest.
func (v *visitor) fetch(ctx context.Context, request wire.Fetch) (last shard.Key, rest int, err error) {
	request.Urgency = v.urgency()
	fetched, err := callPatiently(ctx, v.Endpoint, wire.FetchMethod, v.peer, request)
	if err != nil {
		return last, 0, err
	}
	var taken []shard.Entry
	for _, stocked := range fetched.Entries {
		e, err := stocked.Entry()
		if err != nil {
			return last, 0, err
		}
		last = e.Key()
		take, err := v.weigh(ctx, &e)
		if err != nil {
			return last, 0, err
		}
		if take {
			taken = append(taken, v.weighFinish(e, v.peer.ID))
		}
	}
	if len(v.believed) > 0 && v.unflag == nil {
		// Readers outvote one flag, and yet show its entries. The visitor's round first reaches the fellows, who then flag too.
		if v.unflag = v.visits.witnesses.flag(v.span); !async.Sleep(ctx, quorum.RoundTime) {
			return last, 0, ctx.Err()
		}
	}
	if len(v.believed.minus(v.noted...)) > 0 {
		if err := v.noteUnrestored(v.believed); err != nil {
			return last, 0, err
		}
		v.noted = v.believed
	}
	return last, int(fetched.Rest), v.keepCopies(taken, &fetched, len(taken) > bulkAbove)
}

// weigh reports whether to keep an entry. If we lack it and may not, its shard is lacking.
func (v *visitor) weigh(ctx context.Context, e *shard.Entry) (take bool, err error) {
	at := e.Shard.Position()
	here := span{Lo: at, Hi: at}
	if !contains(v.span, at) || v.lacking.overlaps(here) {
		return false, nil
	}
	if lacks, err := v.lacks(e); !lacks || err != nil {
		return false, err
	}
	// A hand-over could send readers anywhere, so none is taken. Its children's holders refile their records instead.
	if e.Record != nil {
		if voices := v.speaksFor(ctx); len(voices) > 0 {
			v.visits.witnesses.show(v.peer.ID, voices, here)
			if v.visits.witnesses.agreeOn(here) {
				if v.believed = v.believed.plus(here); len(v.believed) > wire.MaxLacking {
					v.believed = spans{v.span}
				}
				return true, nil
			}
		}
		if v.held(at) {
			return true, nil
		}
	}
	if v.lacking = v.lacking.plus(here); len(v.lacking) > wire.MaxLacking {
		return false, errManyGaps
	}
	return false, nil
}

// speaksFor returns the places of a returning member, and of the missing members who have given it alibis.
func (v *visitor) speaksFor(ctx context.Context) []ring.Position {
	if v.voices == nil {
		v.voices = new([]ring.Position)
		if member := v.Overlay.Caller(v.peer); v.asked.Returning && v.isMember(ctx, member) {
			for _, p := range append(v.missingSigners(v.peer.ID, v.asked.Alibis), member) {
				*v.voices = append(*v.voices, v.Rules.Position(p))
			}
		}
	}
	return *v.voices
}

// lacks verifies an entry, unless we hold it or a later version.
func (v *visitor) lacks(e *shard.Entry) (bool, error) {
	stored, err := v.stored(e.Key())
	if err != nil {
		return false, err
	}
	if wins, _, err := against(stored, e); !wins || err != nil {
		return false, err
	}
	if e.Record == nil {
		return true, e.Check()
	}
	return v.examine(e, e.Key(), v.peer.ID, v.table.Load())
}

// held reports whether the visitor is in one of our sets at a position.
func (v *visitor) held(at ring.Position) bool {
	s := v.table.Load().at(at)
	return s != nil && s.isReplica(v.peer.ID)
}

// callPatiently repeats a call for as long as the other side puts other things first.
func callPatiently[Req, Rep any](ctx context.Context, e *transport.Endpoint, method transport.Method[Req, Rep], to peerid.Peer, request Req) (Rep, error) {
	for start := time.Now(); ; {
		reply, err := callWithin(ctx, e, method, to, request)
		if !errors.Is(err, transport.ErrBusy) || time.Since(start) > busyPatience || !async.Sleep(ctx, time.Second) {
			return reply, err
		}
	}
}

package replica

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The posts of the first four releases lack cards or late terms, which the holders of their authors' shards supply.
// Any of those holders may owe something to any shard. So a migrating peer flags its pages until it has heard, range
// by range round the ring, that none does. Each member also tells how far it has come itself, so the distance doubles.
//
// What a range has lost may belong under any word too. So the peer goes round once for each kind of gap that it could
// pass. Its pages name the mildest with which it has come round, and the migration ends only with none.

const (
	wholeRing = ring.Position(math.MaxUint64)
	// A store has migrationJoined until its old posts are listed, and then migrationOwed.
	migrationJoined      = "joined"
	migrationOwed        = "owed"
	migrationPolledEvery = 2 * time.Second
)

type migration struct {
	active atomic.Bool
	// joined lets a run take a fellow's word only once.
	joined atomic.Bool
	// listed says that the store's old posts have their notes.
	listed atomic.Bool
	// held is where the peer's copy has been whole since the upgrade, and so has all the old posts.
	held atomic.Pointer[spans]
	// ahead has, for each kind of gap, the length of the ring after this peer's place that is migrated but for such.
	ahead [wire.GapUnreachable]atomic.Uint64
	// gap is the mildest with which the peer has come round. It is nil before that, and once the migration has ended.
	gap atomic.Pointer[wire.Gap]
	// These wake the workers for the migration itself, for visits and loans, and for unchecked copies.
	begun, toBring, toLend, unchecked async.Signal
}

func newMigration(s store.Store) *migration {
	m := &migration{
		begun: async.NewSignal(), toBring: async.NewSignal(), toLend: async.NewSignal(), unchecked: async.NewSignal(),
	}
	m.held.Store(new(store.Peek(s, spansUnder(metakey.OldPostsHeld))))
	m.gap.Store(store.Peek(s, func(tx store.Reader) (gap *wire.Gap) {
		_ = cbor.Unmarshal(tx.Get(store.Meta, []byte(metakey.MigrationGap)), &gap) // there is mostly none
		return gap
	}))
	m.active.Store(store.Peek(s, func(tx store.Reader) bool {
		state := tx.Get(store.Meta, []byte(metakey.Migration))
		return state == nil || len(state) > 0 || len(tx.Get(store.Meta, []byte(metakey.OthersCards))) > 0 ||
			!areCardsDone(tx) || lateNotes.anyIn(tx, spansOf(ring.Arc{}))
	}))
	return m
}

// lacking returns what words may lack. While the peer has yet to come round, that is GapUnreachable with no date.
func (m *migration) lacking() wire.Gap {
	switch gap := m.gap.Load(); {
	case !m.active.Load():
		return wire.Gap{}
	case gap != nil:
		return *gap
	}
	return wire.Gap{Kind: wire.GapUnreachable}
}

// mayBeOld reports whether a copy that comes to a position may bring the migration work.
// One that comes once all the old posts are here is none of them, and must not prolong it.
func (m *migration) mayBeOld(at ring.Position) bool {
	return m.active.Load() && !m.held.Load().overlaps(span{Lo: at, Hi: at})
}

// inheritsCards reports whether the peer may be asked about old posts at a position whose cards others alone owe.
func (r *Replica) inheritsCards(at ring.Position) bool {
	if !r.migration.mayBeOld(at) {
		return false
	}
	s := r.table.Load().at(at)
	return r.migration.joined.Load() || s != nil && (s.Partial() || s.Loss.Stands())
}

func (m *migration) wakeForLateNotes() {
	m.toBring.Raise()
	m.toLend.Raise()
}

// MarkMigrated is part of the update that makes a new peer.
func MarkMigrated(w store.Writer) error {
	return cmp.Or(w.Put(store.Meta, []byte(metakey.Migration), []byte{}),
		w.Delete(store.Meta, []byte(metakey.MigrationGap)),
		w.Delete(store.Meta, []byte(metakey.OthersCards)), w.Delete(store.Meta, []byte(metakey.OldPostsHeld)))
}

func markMigrating(w store.Writer) error {
	return w.Put(store.Meta, []byte(metakey.Migration), []byte(migrationOwed))
}

func (r *Replica) startMigration() {
	wire.MigratedMethod.Handle(r.Endpoint, r.serveMigrated)
	r.workers.Go(r.oweOldCards)
	r.workers.Go(r.migrate)
	r.workers.Go(func() { r.workOff(lateNotes, r.migration.toBring, r.bringToLateTerms) })
	r.workers.Go(func() { r.workOff(lateNotes, r.migration.toLend, r.Courier.Respell) })
	r.workers.Go(func() { r.workOff(uncheckedNotes, r.migration.unchecked, r.checkKept) })
}

// markUnmigrated makes a page say that it may lack an old post or its card, or have an old post that was deleted.
func (r *Replica) markUnmigrated(read *wire.Read, matcher *shard.Matcher, page *wire.Page) {
	var gap wire.Gap
	switch isEmpty := len(page.Records)+len(page.Refs) == 0; {
	case read.Shard == shard.CardOf(read.High.Author()).Shard:
		if isEmpty {
			gap = r.migration.lacking()
		}
	case !matcher.IsOfWord(read.Shard.Home):
	case !isEmpty && r.hasUnchecked(read.Shard.Position(), page.Floor, read.High):
		gap.Kind = wire.GapUnreachable
	default:
		gap = r.migration.lacking()
	}
	if gap.Kind == wire.GapUnreachable {
		page.Partial, page.Gap = true, wire.Gap{}
	} else if gap = gapOfShard(gap, read.Shard); !page.IsUndated() {
		page.Gap = wire.Gap{Until: max(page.Gap.Until, gap.Until), Kind: max(page.Gap.Kind, gap.Kind)}
	}
}

// joinMigration acts on a fellow's word that the network is migrating. Only a peer with no lease heeds it, as every
// newcomer is at its first poll. Otherwise one liar's word would go round the ring and flag every search.
func (r *Replica) joinMigration() error {
	m := r.migration
	if self, _ := r.Overlay.Self(); m.active.Load() || m.joined.Load() || r.RoleAt(self.Pos).Current {
		return nil
	}
	err := store.UpdateFromReserve(r.Store, func(w store.Writer) error {
		return w.Put(store.Meta, []byte(metakey.Migration), []byte(migrationJoined))
	})
	if err == nil && !m.joined.Swap(true) {
		m.active.Store(true)
		m.begun.Raise()
	}
	return err
}

func (r *Replica) migrate() {
	for m, advanced := r.migration, time.Now(); r.ctx.Err() == nil; {
		switch {
		case !m.active.Load():
			async.Await(r.ctx, m.begun)
		case r.advanceMigration():
			advanced = time.Now()
		case m.gap.Load() == nil:
			async.Sleep(r.ctx, migrationPolledEvery)
		default: // a loss may stand for good, and the whole network asks its replicas
			async.Sleep(r.ctx, max(migrationPolledEvery, pauseAfter(time.Since(advanced))))
		}
	}
}

// advanceMigration takes the next step, and reports whether that has brought it further.
func (r *Replica) advanceMigration() (further bool) {
	m := r.migration
	if r.noteOldPostsHeld(); !m.listed.Load() {
		m.listed.Store(r.noteOldPosts() == nil)
		return m.listed.Load()
	}
	if !r.Overlay.IsMember() || r.Overlay.Standing().Level != standing.Whole { // its table may lack many holders
		return false
	}
	self, _ := r.Overlay.Self()
	heard := map[ring.Position]wire.Migrated{}
	for kind := range m.lacking().Kind {
		ahead := ring.Position(m.ahead[kind].Load())
		if _, asked := heard[ahead]; !asked {
			heard[ahead] = r.migratedFrom(self.Pos + 1 + ahead)
		}
		more := min(heard[ahead].Reach[kind], wholeRing-ahead)
		if ahead+more == wholeRing {
			return r.comeRound(wire.Gap{Kind: kind, Until: heard[ahead].Until}) == nil
		}
		m.ahead[kind].Store(uint64(ahead + more))
		further = further || more > 0
	}
	return further
}

// comeRound notes that the whole ring is migrated but for a gap. With none, that ends the migration.
func (r *Replica) comeRound(gap wire.Gap) error {
	m := r.migration
	if gap.Kind != wire.NoGap {
		err := r.Store.Update(func(w store.Writer) error {
			return store.PutCBOR(w, store.Meta, []byte(metakey.MigrationGap), gap)
		})
		if err == nil {
			m.gap.Store(&gap)
		}
		return err
	}
	if err := r.Store.Update(MarkMigrated); err != nil {
		return err
	}
	m.active.Store(false)
	m.listed.Store(false)
	m.gap.Store(nil)
	m.held.Store(new(spans))
	for kind := range m.ahead {
		m.ahead[kind].Store(0)
	}
	return nil
}

// migratedFrom returns the median of what a position's replicas say, so that two can neither stall nor shorten it.
func (r *Replica) migratedFrom(at ring.Position) (median wire.Migrated) {
	members := r.membersAround(r.ctx, at)
	slices.SortFunc(members, func(a, b peerid.Peer) int {
		return cmp.Compare(r.Rules.Position(a)-at, r.Rules.Position(b)-at)
	})
	members = slices.Compact(members)
	said := make([]wire.Migrated, max(1, min(len(members), ring.Replicas)))
	var asking sync.WaitGroup
	for i, member := range members[:min(len(members), ring.Replicas)] {
		asking.Go(func() { said[i], _ = callWithin(r.ctx, r.Endpoint, wire.MigratedMethod, member, at) }) // a failure says 0
	}
	asking.Wait()
	for kind := range median.Reach {
		slices.SortFunc(said, func(a, b wire.Migrated) int { return cmp.Compare(a.Reach[kind], b.Reach[kind]) })
		median.Reach[kind] = said[(len(said)-1)/2].Reach[kind]
	}
	// No earlier release saves any more, so the present is late enough. So is the date of any that came round before.
	now, dates := r.Clock.Now().Unix(), []int64(nil)
	for _, s := range said {
		dates = append(dates, min(cmp.Or(max(s.Until, 0), now), now))
	}
	slices.Sort(dates)
	median.Until = dates[len(dates)/2]
	return median
}

func (r *Replica) serveMigrated(_ context.Context, _ peerid.Peer, from ring.Position) (said wire.Migrated, err error) {
	m, view := r.migration, r.Overlay.View()
	if !view.Covers(from) {
		return said, nil
	}
	lacking := m.lacking()
	for _, member := range view.Successors(from, ring.Replicas) {
		if !r.RoleAt(member.Pos).Current { // it may have yet to copy some old posts
			break
		}
		own := min(member.Pos-from, wholeRing-1) + 1
		for kind := range wire.GapUnreachable {
			if kind >= lacking.Kind {
				said.Reach[kind], said.Until = wholeRing, lacking.Until
			} else if member.ID == r.self && r.hasMigrated(spansOf(ring.Arc{From: from - 1, To: member.Pos}), kind) {
				said.Reach[kind] = own + min(ring.Position(m.ahead[kind].Load()), wholeRing-own)
			}
		}
	}
	return said, nil
}

// hasMigrated reports whether the peer has had all the old posts of some spans, and owes nothing for them.
// It passes the parts with a loss of some kind or a milder, where a liar could bring it old posts for ever.
func (r *Replica) hasMigrated(parts spans, but wire.GapKind) bool {
	held := *r.migration.held.Load()
	if parts = parts.minus(r.lostAtWorst(but).minus(held...)...); len(parts.minus(held...)) > 0 {
		return false
	}
	return r.migration.listed.Load() && store.Peek(r.Store, func(tx store.Reader) bool {
		return areCardsDone(tx) && !r.Courier.OwesCards(tx) && !lateNotes.anyIn(tx, parts)
	})
}

// lostAtWorst returns where the peer's copy has a loss of some kind, or a milder.
func (r *Replica) lostAtWorst(kind wire.GapKind) spans {
	return r.table.Load().spansWhere(func(s *stretch) bool {
		own := r.RoleAt(s.Hi).Copy
		return own.HasLoss() && own.Gap().Kind <= kind
	})
}

// noteOldPostsHeld brings migration.held up to date.
func (r *Replica) noteOldPostsHeld() {
	t, before := r.table.Load(), *r.migration.held.Load()
	whole := t.spansWhere(func(s *stretch) bool { return r.RoleAt(s.Hi).Copy.IsWhole() })
	held := before.within(t.spans()).plus(whole...)
	if slices.Equal(held, before) {
		return
	}
	r.migration.held.Store(&held)
	_ = store.UpdateFromReserve(r.Store, func(w store.Writer) error { // or the next run waits to be whole again
		return store.PutCBOR(w, store.Meta, []byte(metakey.OldPostsHeld), held)
	})
}

// MigratingAt returns the position whose replicas have yet to say that they are done, while words are flagged.
func (r *Replica) MigratingAt() (at ring.Position, flagged bool) {
	self, _ := r.Overlay.Self()
	ahead := ring.Position(r.migration.ahead[wire.GapAccepted].Load())
	return self.Pos + 1 + ahead, r.migration.lacking().Kind > wire.GapAccepted
}

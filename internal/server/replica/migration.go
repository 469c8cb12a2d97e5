package replica

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// ahead is the length of the ring after this peer's place that is known to be migrated.
	ahead atomic.Uint64
	// begun, late and unchecked wake the workers for the migration itself and for the two kinds of note.
	begun, late, unchecked async.Signal
}

func newMigration(s store.Store) *migration {
	m := &migration{begun: async.NewSignal(), late: async.NewSignal(), unchecked: async.NewSignal()}
	m.held.Store(new(store.Peek(s, spansUnder(metakey.OldPostsHeld))))
	m.active.Store(store.Peek(s, func(tx store.Reader) bool {
		state := tx.Get(store.Meta, []byte(metakey.Migration))
		return state == nil || len(state) > 0 || len(tx.Get(store.Meta, []byte(metakey.OthersCards))) > 0 || owesMigration(tx)
	}))
	return m
}

// isNewcomer reports whether this peer has joined a migration that is still under way.
func (m *migration) isNewcomer() bool { return m.joined.Load() && m.active.Load() }

// MarkMigrated is part of the update that makes a new peer.
func MarkMigrated(w store.Writer) error {
	return cmp.Or(w.Put(store.Meta, []byte(metakey.Migration), []byte{}),
		w.Delete(store.Meta, []byte(metakey.OthersCards)), w.Delete(store.Meta, []byte(metakey.OldPostsHeld)))
}

func markMigrating(w store.Writer) error {
	return w.Put(store.Meta, []byte(metakey.Migration), []byte(migrationOwed))
}

func owesMigration(tx store.Reader) bool { return !areCardsDone(tx) || lateNotes.any(tx) }

func (r *Replica) startMigration() {
	wire.MigratedMethod.Handle(r.Endpoint, r.serveMigrated)
	r.workers.Go(r.oweOldCards)
	r.workers.Go(r.migrate)
	r.workers.Go(func() { r.workOff(lateNotes, r.migration.late, r.addLateTerms) })
	r.workers.Go(func() { r.workOff(uncheckedNotes, r.migration.unchecked, r.checkKept) })
}

// awaitsMigration reports whether a page may lack an old post or its card, or have an old post that was deleted.
func (r *Replica) awaitsMigration(read *wire.Read, matcher *shard.Matcher, page *wire.Page) bool {
	isEmpty := len(page.Records)+len(page.Refs) == 0
	if read.Shard == shard.CardOf(read.High.Author()).Shard {
		return isEmpty && r.migration.active.Load()
	}
	return matcher.IsOfWord(read.Shard.Home) &&
		(r.migration.active.Load() || !isEmpty && r.hasUnchecked(read.Shard.Position(), page.Floor, read.High))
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
	for m := r.migration; r.ctx.Err() == nil; {
		switch {
		case !m.active.Load():
			async.Await(r.ctx, m.begun)
		case !r.advanceMigration():
			async.Sleep(r.ctx, migrationPolledEvery)
		}
	}
}

// advanceMigration takes the next step, and reports whether that has brought it further.
func (r *Replica) advanceMigration() bool {
	m := r.migration
	r.noteOldPostsHeld()
	ahead := ring.Position(m.ahead.Load())
	switch self, _ := r.Overlay.Self(); {
	case !m.listed.Load():
		m.listed.Store(r.noteOldPosts() == nil)
		return m.listed.Load()
	case ahead == wholeRing:
		if r.Store.Update(MarkMigrated) != nil {
			return false
		}
		m.active.Store(false)
		m.listed.Store(false)
		m.ahead.Store(0)
		m.held.Store(new(spans))
		return true
	case !r.Overlay.IsMember() || r.Overlay.Standing().Level != standing.Whole: // its table may lack many holders
		return false
	default:
		more := r.migratedFrom(self.Pos + 1 + ahead)
		m.ahead.Store(uint64(ahead + min(more, wholeRing-ahead)))
		return more > 0
	}
}

// migratedFrom returns the median of what a position's replicas say, so that two can neither stall nor shorten it.
func (r *Replica) migratedFrom(at ring.Position) ring.Position {
	members := r.membersAround(r.ctx, at)
	slices.SortFunc(members, func(a, b peerid.Peer) int {
		return cmp.Compare(r.Rules.Position(a)-at, r.Rules.Position(b)-at)
	})
	members = slices.Compact(members)
	said := make([]ring.Position, max(1, min(len(members), ring.Replicas)))
	var asking sync.WaitGroup
	for i, member := range members[:min(len(members), ring.Replicas)] {
		asking.Go(func() { said[i], _ = callWithin(r.ctx, r.Endpoint, wire.MigratedMethod, member, at) }) // a failure says 0
	}
	asking.Wait()
	slices.Sort(said)
	return said[(len(said)-1)/2]
}

func (r *Replica) serveMigrated(_ context.Context, _ peerid.Peer, from ring.Position) (ring.Position, error) {
	m, view := r.migration, r.Overlay.View()
	if !view.Covers(from) {
		return 0, nil
	}
	owes, err := store.Read(r.Store, func(tx store.Reader) bool { return owesMigration(tx) || r.Courier.OwesCards(tx) })
	for _, member := range view.Successors(from, ring.Replicas) {
		switch own := min(member.Pos-from, wholeRing-1) + 1; {
		case !r.RoleAt(member.Pos).Current: // it may have yet to copy some old posts
			return 0, nil
		case !m.active.Load():
			return wholeRing, nil
		case owes || err != nil || !m.listed.Load():
			return 0, err
		case member.ID == r.self && m.hasOldPostsOf(spansOf(ring.Arc{From: from - 1, To: member.Pos})...):
			return own + min(ring.Position(m.ahead.Load()), wholeRing-own), nil
		}
	}
	return 0, nil
}

// noteOldPostsHeld brings migration.held up to date. The posts that a range has lost may belong under any word, so the
// migration waits for one that has not been whole since the upgrade, until its loss is accepted.
func (r *Replica) noteOldPostsHeld() {
	t, before := r.table.Load(), *r.migration.held.Load()
	whole := t.spansWhere(func(s *stretch) bool { return r.RoleAt(s.Hi).Copy.IsWholeOrAccepted() })
	held := before.within(t.spans()).plus(whole...)
	if slices.Equal(held, before) {
		return
	}
	r.migration.held.Store(&held)
	_ = store.UpdateFromReserve(r.Store, func(w store.Writer) error { // or the next run waits to be whole again
		return store.PutCBOR(w, store.Meta, []byte(metakey.OldPostsHeld), held)
	})
}

func (m *migration) hasOldPostsOf(parts ...span) bool {
	return len(spans(parts).minus(*m.held.Load()...)) == 0
}

// MigratingAt returns the position whose replicas have yet to say that they are done, while words are flagged.
func (r *Replica) MigratingAt() (at ring.Position, active bool) {
	self, _ := r.Overlay.Self()
	return self.Pos + 1 + ring.Position(r.migration.ahead.Load()), r.migration.active.Load()
}

package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Earlier releases gave a post fewer terms. During the migration, whoever holds such a post in its author's shard takes
// it to the late ones. A delete of then never reached those, so a copy under a late term is checked with
// the author's shard.

// notes are a list in the store of the entries that have some work left.
type notes string

const (
	lateNotes      notes = metakey.LatePrefix
	uncheckedNotes notes = metakey.LateCopyPrefix

	checkedAtOnce = 8
)

func (n notes) of(entry shard.Key) []byte { return append([]byte(n), entry[:]...) }

func (n notes) in(tx store.Reader) (entries []shard.Key) {
	for note := range store.Under(tx, store.Meta, []byte(n)) {
		entries = append(entries, shard.Key(note[len(n):]))
	}
	return entries
}

func (n notes) has(tx store.Reader, entry shard.Key) bool {
	return tx.Get(store.Meta, n.of(entry)) != nil
}

func (n notes) anyBetween(tx store.Reader, from, to shard.Key) (found bool) {
	tx.Ascend(store.Meta, n.of(from), append(n.of(to), 0), func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

func (n notes) anyIn(tx store.Reader, parts spans) bool {
	return slices.ContainsFunc(parts, func(s span) bool {
		return n.anyBetween(tx, shard.KeyAt(s.Lo, posting.ID{}), lastKeyAt(s.Hi))
	})
}

func (n notes) put(w store.Writer, entries []shard.Key) (err error) {
	for _, entry := range entries {
		err = cmp.Or(err, w.Put(store.Meta, n.of(entry), []byte{}))
	}
	return err
}

func (n notes) erase(w store.Writer, entries []shard.Key) (err error) {
	for _, entry := range entries {
		err = cmp.Or(err, w.Delete(store.Meta, n.of(entry)))
	}
	return err
}

func (r *Replica) inBatches(entries []shard.Key, change func(store.Writer, []shard.Key) error) error {
	for batch := range slices.Chunk(entries, dropBatch) {
		if err := r.Store.Update(func(w store.Writer) error { return change(w, batch) }); err != nil {
			return err
		}
	}
	return nil
}

// workOff does the work of some notes, as they come.
func (r *Replica) workOff(n notes, added async.Signal, try func(context.Context, []shard.Key) (done []shard.Key)) {
	for r.ctx.Err() == nil {
		if left := store.Peek(r.Store, n.in); len(left) == 0 {
			async.Await(r.ctx, added)
		} else if done := try(r.ctx, left); r.inBatches(done, n.erase) != nil || len(done) == 0 {
			async.Sleep(r.ctx, beat)
		}
	}
}

func hasLateTerms(e *shard.Entry) bool { return e.IsAtAuthor() && len(shard.LateTermsOf(e.Record)) > 0 }

// noteOldPosts goes through the store, once for a migration.
func (r *Replica) noteOldPosts() error {
	old, err := store.Read(r.Store, func(tx store.Reader) (old []shard.Key) {
		if string(tx.Get(store.Meta, []byte(metakey.Migration))) == migrationOwed {
			return nil
		}
		tx.Ascend(store.Postings, nil, nil, func(key, value []byte) bool {
			if e, err := shard.Decode(key, value); err == nil && hasLateTerms(&e) {
				old = append(old, e.Key())
			}
			return true
		})
		return old
	})
	if err := cmp.Or(err, r.inBatches(old, lateNotes.put)); err != nil {
		return err
	}
	r.migration.wakeForLateNotes()
	return r.Store.Update(markMigrating)
}

// bringToLateTerms takes some posts there by visits, and returns those that need nothing more. Replicas copy only
// what three holders show, so a post that fewer have is left to the loans, which are as slow as the author's rate.
func (r *Replica) bringToLateTerms(ctx context.Context, keys []shard.Key) (done []shard.Key) {
	settled := r.lostAtWorst(wire.GapLost).plus(*r.migration.held.Load()...) // elsewhere a delete may be on its way
	done, lacking := r.Courier.SortBySpelling(ctx, slices.DeleteFunc(keys, func(key shard.Key) bool {
		at, _ := shard.SplitKey(key[:])
		return !settled.overlaps(span{Lo: at, Hi: at})
	}))
	var copies []shard.Entry
	var all spans
	homes := map[shard.Key]spans{}
	for _, key := range lacking {
		value, _ := r.stored(key)
		if e, err := shard.Decode(key[:], value); err == nil && hasLateTerms(&e) {
			for _, term := range shard.LateTermsOf(e.Record) {
				home := span{Lo: term.Shard.Home, Hi: term.Shard.Home}
				copies = append(copies, shard.Entry{Shard: term.Shard, Record: e.Record})
				homes[key], all = homes[key].plus(home), all.plus(home)
			}
		}
	}
	for batch := range slices.Chunk(copies, checkedAtOnce) {
		r.findDeletes(ctx, batch) // a child may have one that its home lacks
	}
	defer r.dropShown(r.unstored(copies))
	if len(all) == 0 || r.refile(copies) != nil {
		return done
	}
	left := r.showUntilTaken(ctx, all)
	for _, key := range lacking {
		if homes[key] != nil && len(homes[key].within(left)) == 0 {
			done = append(done, key)
		}
	}
	return done
}

// unstored returns those of some entries under whose keys this peer has nothing.
func (r *Replica) unstored(entries []shard.Entry) (items []reconcile.Item) {
	for i := range entries {
		key, value := entries[i].Encode()
		if stored, err := r.stored(key); err == nil && stored == nil {
			items = append(items, reconcile.Item{Key: reconcile.Key(key), Sum: value.Sum()})
		}
	}
	return items
}

// dropShown drops the copies that were filed only to be shown. No delete reaches those of shards that others hold.
func (r *Replica) dropShown(copies []reconcile.Item) {
	for batch := range slices.Chunk(copies, dropBatch) {
		held := r.table.Load().spansWhere((*stretch).held)
		_ = r.drop(slices.DeleteFunc(batch, func(item reconcile.Item) bool { // or else the sweeper does
			at, _ := shard.SplitKey(item.Key[:])
			return held.overlaps(span{Lo: at, Hi: at})
		}))
	}
}

// showUntilTaken visits the replicas of some homes for a while, and returns those where they still lack something.
func (r *Replica) showUntilTaken(ctx context.Context, homes spans) (left spans) {
	// A replica keeps few visits of one peer, so each set gets one for all of its homes.
	around, t := spans{{Lo: homes[0].Lo, Hi: homes[len(homes)-1].Hi}}, r.newTour(true)
	for began := time.Now(); ; {
		visited := t.pass(around)
		homes = homes.minus(visited.held...)
		if len(homes) == 0 || time.Since(began) > resultKept || !async.Sleep(ctx, beat) {
			return homes
		}
		if len(homes.within(visited.pending)) == 0 {
			t = r.newTour(true) // other holders may have shown the same since
		}
	}
}

// keepOldPosts keeps copies, with notes of the work that the posts of earlier releases among them bring.
func (r *Replica) keepOldPosts(entries []shard.Entry, bulk bool) error {
	var late []shard.Key
	for i := range entries {
		if e := &entries[i]; r.migration.mayBeOld(e.Shard.Position()) && hasLateTerms(e) {
			late = append(late, e.Key())
		}
	}
	unchecked := r.findDeletes(r.ctx, entries)
	if len(late)+len(unchecked) > 0 {
		defer r.migration.wakeForLateNotes()
		defer r.migration.unchecked.Raise()
	}
	return r.keepIf(entries, bulk, func(w store.Writer) error {
		return cmp.Or(lateNotes.put(w, late), uncheckedNotes.put(w, unchecked))
	})
}

// findDeletes puts what follows them in the place of deleted or edited posts under late terms.
// It returns those that it is not sure of.
// It does not wait until it is, since the author's shard may need this very copy to get a lease.
func (r *Replica) findDeletes(ctx context.Context, entries []shard.Entry) (unsure []shard.Key) {
	var looks errgroup.Group
	looks.SetLimit(checkedAtOnce)
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	doubted := make([]bool, len(entries))
	for i := range entries {
		if e := &entries[i]; e.Record != nil && shard.IsLateTermOf(e.Record, e.Shard.Home) {
			looks.Go(func() error {
				found, sure := r.Find(ctx, shard.Author(e.Record.Author, shard.Posts), e.Record.ID)
				if doubted[i] = !sure; found != nil && deletes(found, e.Record) {
					*e, doubted[i] = shard.EntryFor(e.Shard, found), false
				}
				return nil
			})
		}
	}
	_ = looks.Wait() // none fails
	for i := range entries {
		if doubted[i] {
			unsure = append(unsure, entries[i].Key())
		}
	}
	return unsure
}

// checkKept tries findDeletes again for some of the copies that were kept without it.
func (r *Replica) checkKept(ctx context.Context, keys []shard.Key) (done []shard.Key) {
	var entries []shard.Entry
	for _, i := range r.Rand.Perm(len(keys))[:min(len(keys), pullBatch)] {
		value, err := r.stored(keys[i])
		if err != nil {
			return nil
		}
		if e, err := shard.Decode(keys[i][:], value); err == nil {
			entries = append(entries, e)
		}
		done = append(done, keys[i])
	}
	unsure := r.findDeletes(ctx, entries)
	later := slices.DeleteFunc(entries, func(e shard.Entry) bool { return e.Record.IsOriginal() })
	if r.keep(later, false) != nil {
		return nil
	}
	return slices.DeleteFunc(done, func(key shard.Key) bool { return slices.Contains(unsure, key) })
}

// hasUnchecked reports whether a shard has such a copy between two IDs.
func (r *Replica) hasUnchecked(at ring.Position, low, high posting.ID) bool {
	return store.Peek(r.Store, func(tx store.Reader) bool {
		return uncheckedNotes.anyBetween(tx, shard.KeyAt(at, low), shard.KeyAt(at, high))
	})
}

package replica

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
)

// A term's replicas cannot know what they lack, so those who have yet to write it there tell them.

// retellEvery bounds how long a new or newly upgraded replica goes without the flag.
const retellEvery = time.Minute

// lackFlags is what this peer has found lacking, and has told of.
type lackFlags struct {
	*Replica
	tell func(home ring.Position, restoring bool, posts ...posting.ID) bool
	// termsOf gives the terms that may lack an entry's record.
	termsOf func(*shard.Entry) (terms []shard.Term, sure bool)
	// lacking has the homes that lack each record that has been looked into.
	lacking map[shard.Key][]ring.Position
	// told has when each home last heard so.
	told map[ring.Position]time.Time
	// met has the homes that are to hear of the end. An earlier run may have told any of them.
	met map[ring.Position]bool
}

func (r *Replica) newLackFlags(termsOf func(*shard.Entry) ([]shard.Term, bool)) *lackFlags {
	return &lackFlags{
		Replica: r, tell: r.tellHome, termsOf: termsOf,
		lacking: map[shard.Key][]ring.Position{}, told: map[ring.Position]time.Time{}, met: map[ring.Position]bool{},
	}
}

// flagRefused keeps flags on the terms that lack what this peer has in the spans that were last set, until end.
func (r *Replica) flagRefused() (set func(spans), end func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	latest := make(chan spans, 1)
	var flagging sync.WaitGroup
	flagging.Go(func() {
		f := r.newLackFlags(r.termsOfUnfound)
		f.tell, f.met = r.tellAndRemember, store.Peek(r.Store, toldHomesIn)
		var refused spans
		var keys []shard.Key
		for ctx.Err() == nil {
			select {
			case next := <-latest:
				if !slices.Equal(next, refused) {
					refused, keys = next, r.keysIn(next)
				}
			case <-time.After(retellEvery):
			case <-ctx.Done():
			}
			f.pass(ctx, keys)
		}
		f.pass(r.ctx, nil)
	})
	set = func(refused spans) {
		select {
		case <-latest:
		default:
		}
		latest <- refused
	}
	return set, func() {
		cancel()
		flagging.Wait()
	}
}

// tellAndRemember lets a later run end a flag, though that has nothing left to restore there.
func (r *Replica) tellAndRemember(home ring.Position, restoring bool, posts ...posting.ID) bool {
	key := binary.BigEndian.AppendUint64([]byte(metakey.ToldPrefix), uint64(home))
	kept, _ := store.Get(r.Store, store.Meta, key)
	if restoring && kept == nil { // on a full disk, the flag has to lapse instead
		_ = r.Store.Update(func(w store.Writer) error { return w.Put(store.Meta, key, []byte{1}) })
	}
	heard := r.tellHome(home, restoring, posts...)
	if heard && !restoring && kept != nil { // or else it is told again
		_ = r.Store.Update(func(w store.Writer) error { return w.Delete(store.Meta, key) })
	}
	return heard
}

func toldHomesIn(tx store.Reader) map[ring.Position]bool {
	homes := map[ring.Position]bool{}
	for key := range store.Under(tx, store.Meta, []byte(metakey.ToldPrefix)) {
		homes[ring.Position(binary.BigEndian.Uint64(key[len(metakey.ToldPrefix):]))] = true
	}
	return homes
}

func (r *Replica) keysIn(all spans) (keys []shard.Key) {
	for _, s := range all {
		// A store that has failed has none.
		_ = storedSet{r.Store}.Ascend(shard.KeyAt(s.Lo, posting.ID{}), lastKeyAt(s.Hi), func(item reconcile.Item) bool {
			keys = append(keys, item.Key)
			return true
		})
	}
	return keys
}

// termsOfUnfound gives none for a record that has only been moved to another shard, or been replaced.
func (r *Replica) termsOfUnfound(e *shard.Entry) (terms []shard.Term, sure bool) {
	found, sure := r.Find(r.ctx, shard.Shard{Home: e.Shard.Home}, e.Record.ID)
	if posting.Merge(found, e.Record) == found {
		return nil, true
	}
	return shard.TermsOf(e.Record), sure
}

// pass takes the records that have yet to be written, and reports whether another is needed.
func (f *lackFlags) pass(ctx context.Context, left []shard.Key) bool {
	lacked := map[ring.Position][]posting.ID{}
	for _, post := range left {
		if ctx.Err() != nil {
			return true
		}
		_, id := shard.SplitKey(post[:])
		for _, home := range f.homesThatLack(post) {
			lacked[home], f.met[home] = append(lacked[home], id), true
			if _, told := f.told[home]; !told && f.tell(home, true) { // the first pass may be long
				f.told[home] = time.Time{}
			}
		}
	}
	for home, posts := range lacked {
		if time.Since(f.told[home]) >= retellEvery && f.tell(home, true, posts...) {
			f.told[home] = time.Now()
		}
	}
	maps.DeleteFunc(f.met, func(home ring.Position, _ bool) bool { return lacked[home] == nil && f.tell(home, false) })
	maps.DeleteFunc(f.told, func(home ring.Position, _ time.Time) bool { return !f.met[home] })
	return len(left)+len(f.met) > 0
}

// homesThatLack asks until it is sure, and then no more.
func (f *lackFlags) homesThatLack(post shard.Key) []ring.Position {
	homes, known := f.lacking[post]
	if known {
		return homes
	}
	value, _ := f.stored(post)
	e, err := shard.Decode(post[:], value)
	if err != nil || e.Record == nil || e.Record.Kind == posting.Claim || e.Shard.Content() == shard.Recalls {
		return nil
	}
	terms, sure := f.termsOf(&e)
	if !sure {
		return nil
	}
	for _, term := range terms {
		if saved, sure := f.Courier.IsSaved(f.ctx, term.Shard, e.Record); !sure {
			return nil
		} else if !saved {
			homes = append(homes, term.Shard.Home)
		}
		f.met[term.Shard.Home] = true
	}
	f.lacking[post] = homes
	return homes
}
